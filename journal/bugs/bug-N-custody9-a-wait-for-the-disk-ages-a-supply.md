# N-custody9: a supplied block's wait for the disk was taken from its lease

**How it showed.** A real node's sync of a supplied block hung for 6 s, and a slot began meanwhile. The node was stopped 4 ms after the sync, and its next start took the block for 5 s old.
A stall can so take up to about eight minutes from a lease, which has only a few slots to spare. The block would then be deleted before its retention was over. The wrong age was seen, and the deletion was not waited for.

**Cause.** As in [N-custody8](bug-N-custody8-a-waiting-deletion-outruns-a-jump.md), a job mixed two moments. Each note of the time that had passed took its time when it was queued, and the list of segments when it ran.
The protocol makes no note during its own saves, but it hears of a supply only afterwards. The notes waited behind a deletion, which waited for the supply, and all but the first then counted for its segment.

**Fix.** A note takes the list when it is queued (`Store::growing_older`).

**Test.** `the_time_that_a_supplied_block_waits_…` in `crates/node/tests/nodes/overload.rs`.

**Cost.** The network thread copies 16 bytes for each segment, once a second.
