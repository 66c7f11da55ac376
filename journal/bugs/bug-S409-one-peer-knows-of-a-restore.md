# S409: a restored voter opens no gap if only one peer of three can tell it

**Found by** the test of the fixes for lost marks.

**How it showed.** D was down from before B's backup. A won a slot from B and C, signed unseen, and lost its host. B was restored, D returned, and A signed the slot again.

**Cause.** A used disk opens its gap only if half of its peers name another process, so that one liar cannot. A's new disk knew nothing, and D named the backup's process. Both counted as denials.

**Fix.** A blank offer looks like an heir's, but the peer's own claim shows whether it still has the disk that B has on file. If not, its denial is not counted, and C's report is one of two. A copy opens its gap on any one report.
The rule also takes a report that comes after B has its key. No message has changed. Every peer still counts in the test for a rival host, since that gap has no end.

**Not chosen.** Opening every gap on one report. A liar among four also withholds its copy of the marks, so it would cost turns at each restart.

**Cost.** If a peer has changed its disk while a node was down, or the node's directory was copied, one liar or stale peer can open that node's gap, once. Among four, beside a liar, other keys then lose four slots.

**What is left.** B cannot know of its restore while C is out of reach. And if A was restored in place as well as B, B sees just what it sees at a plain restart beside a liar. Two `known_issue_a_restore_…` tests show these.
The peers' old holders are kept in memory only, so a B that restarts once more before C has answered counts A's denial again.

**Test.** `test_a_restored_voter_beside_a_peer_that_was_down`, of whose four variants three failed; `a_restored_voter_frees_no_slot_though_…`; and `one_liar_costs_turns_only_…` for the cost.
