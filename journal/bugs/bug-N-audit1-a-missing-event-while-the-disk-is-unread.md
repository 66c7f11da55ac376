# N-audit1: the event `missing` for a block that was on an unread disk

**How it showed.** In the audit, a node acknowledged a live block, was killed, and started again while reads failed. Gets rightly gave 503, but it raised `missing` for that block.

**Cause.** The mend of [W6](bug-W6-unread-custody-is-never-served-again.md) covered answers, and not events. A validator and a follower each looked only at the custody that had been read.

**Fix.** Neither raises `missing` while any of the disk is unread. A validator raises it afterwards, if it lacks the block and that is still live.

**Tests.** `a_block_is_not_called_missing_while_the_disk_…` and `it_calls_no_block_missing_while_its_disk_is_unread`.

**Cost.** A block that is given up while the disk is unread has no such event, even if it was not on the disk. A get says *missing* once the disk has been read.
