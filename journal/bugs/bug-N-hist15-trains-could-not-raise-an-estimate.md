# N-hist15: among a few nodes with ceilings, no train could raise an estimate

**Who found it.** Random histories (130199, 150000, and 100008 with `--long`), played again with every packet logged.

**How it showed.** After a spell in which 30% of all packets were lost, a refill got ten small blocks a second from a peer on 10 Mbps, and most requests were found late.
The node was not ready for over 25 s.

**The cause.** The loss had lowered that peer's estimate of its uplink to 0.4 Mbps. Old blocks keep below the estimate, so only trains can raise it. But a node with `max_down_mbps` took trains
of a 32nd of that ceiling from each peer, however few it had. Three helpers thus allowed a tenth of the link. The estimate stayed at 1.3 Mbps, and was remembered across restarts.

**The fix.** The ceiling is divided among the others of the node's sets, and among 32 only if they are more.

**Tests.** `among_a_few_nodes_with_ceilings_a_lister_finds_that_its_estimate_is_too_low` in `swarm/tests/pace.rs`, and `a_few_peers_have_all_of_that_ceiling_between_them` in `capacity/tests/methods.rs`.

**What it cost.** In a small network such a node receives more padding, within its ceiling ([N-hist20](bug-N-hist20-trains-never-end-under-a-low-ceiling.md)). At first it also caused [N-reach8](bug-N-reach8-joiners-trains-passed-a-ceiling.md).
