# N-end2: with told slots, a pause is taken for a cut of no slots (open)

**Who found it.** A tester, in the fix of [N-final1](bug-N-final1-a-pause-was-taken-for-a-short-cut.md). It shows at 83749bda too.

**How it showed.** One validator of four was suspended while the chain made 1,500 slots in 35 s. From 6 s after it woke, over half of 500 certified headers gave 404, and a third still did at 25 s.

**The cause** (by reading). `review_cut` sees the pause while the node is still in its old slot, so the doubt covers no span and ends in 4.5 s. The leap that follows does not prolong it.

**Not mended.** One change is left to try: when the slot leaps during such a doubt, raise the cut's last slot and prolong it.

**Test.** `known_issue_n_end2_…`, in `swarm/tests/debts.rs`, which is expected to fail.
