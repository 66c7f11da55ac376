# N-run14: an emptied node with one link gave up the old rounds for good

**Who found it.** A tester.

**How it showed.** With rounds, an emptied node reached one peer of three for its first 8 s. It was ready with none of 20 blocks, and never got them.

**The cause.** One peer's word was too little for a round with no name, and nothing asked about those once the survey had ended.

**The fix.** What one peer [lists](bug-L16-ready-before-custody-is-back.md) is fetched under a stand-in. And for ten minutes after it is ready, the node asks each peer that links late for its list too.

**Test.** `a_peer_that_is_linked_only_after_the_node_is_ready_is_asked_too`, in `swarm/tests/inventory.rs`.

**What it cost.** Such a node can be unready again, while it fetches what a late peer has listed.
