# N-hub8: what peers had said earlier made a republished block expired

**Who found it.** Two testers (it is N-seal10 too).

**How it showed.** A client polled for an expired block. The node was cut off, and the same bytes were certified again. For half a second, new gets still said *expired*.

**The cause.** A request outlasts its gets, and the first answers to it counted for all of them. At a follower an upstream's word lasted for 5 s.

**The fix.** Only answers to questions that were put after the get began count, and each get has them put anew. A follower's question carries the time of its get,
and the upstream asks its own peers anew for it (`swarm/inquiries.rs`). A peer of an earlier release need only have been heard since.

**Tests.** `what_peers_said_before_a_get_began_does_not_make_its_root_expired`, in `swarm/tests/debts.rs`.

**What it cost.** Up to 125 more questions a second. A get with no timeout says "ask again" where the answers take over 0.2 s.
