# N-keep11: /header gave an earlier slot while late sets came

**Who found it.** Random histories (92073 and 102019).

**How it showed.** Just after a pause or a restart, `/header` gave an earlier slot for a repeated block than the one that the node had announced.

**The cause.** The node was given several late sets, and takes them one by one. The first took the block's slot from its signer, and the last gave it back.

**The fix.** While a root's latest header has lost its slot, `/header` gives 503 if the node has not caught up, or was given a late set within a second.

**Tests.** `a_header_that_loses_its_slot_between_two_late_sets_is_in_doubt`, in `swarm/tests/debts.rs`.

**What it cost.** That second.
