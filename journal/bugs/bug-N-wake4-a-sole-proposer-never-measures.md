# N-wake4: a sole proposer never measures its link, and its followers slow its live blocks (narrowed)

**Who found it.** A tester.

**How it showed.** With told slots, one validator on 20 Mbps proposed 150 kB in every slot of 200 ms, and had eight followers. When its first cap ended, certificates took 0.6 to 2.1 s, and not 0.27, for 1 to 4 s.

**The cause** (by reading). `Swarm::tick_capacity` allows no train while the node's turn is next, since a block may come at any moment. So it kept its guess of 100 Mbps, and served followers at that pace until loss corrected it.

**The fix.** Until its first probe is over, its turn does not hold trains back while the chain *stands still*: a told slot has outlasted its time by a second. The tester's case now measures 20 Mbps, and its worst certificate takes 0.34 s (real, two runs).

**Test.** `a_validator_whose_turn_is_always_next_measures_…`, in `swarm/tests/rates.rs`.

**What it cost.** A block that ends such a pause can meet the queue of a train, once in a process.

**What is left.** A node whose chain never pauses still goes by its guess, since the cap leaves no room for a train. Over 70 s beside eight followers, 48 of 350 certificates then took over twice the usual, and 41 before the fix of N-port10 (real, one run each).
With `max_up_mbps` it does not show. Test: `known_issue_n_wake4_…`.
