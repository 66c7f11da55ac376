# N-wake4: a sole proposer never measures its link, and its followers slow its live blocks (open)

**Who found it.** A tester.

**How it showed.** With told slots, one validator on 20 Mbps proposed 150 kB in every slot of 200 ms, and had eight followers. When its first cap ended, certificates took 0.6 to 2.1 s, and not 0.27, for 1 to 4 s.

**The cause** (by reading). `Swarm::tick_capacity` allows no train while the node's turn is next, since a block may come at any moment. So it kept its guess of 100 Mbps, and served followers at that pace until loss corrected it.

**Not mended,** and no change was tried. It could measure all the same while it has only a guess, at some cost to a block that comes meanwhile, or start followers slowly. With `max_up_mbps` it does not show.

**Test.** `known_issue_n_wake4_…`, in `swarm/tests/rates.rs`, which is expected to fail. It shows that the rate is still a guess after 20 s.
