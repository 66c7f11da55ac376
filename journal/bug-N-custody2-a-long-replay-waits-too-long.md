# N-custody2: beyond its room, a replay's small blocks waited as long as the largest

**How it showed.** Scripted, with slots of 6 s. A node had left 16,384 small blocks behind, and a client asked for 256 more of 100 kB. After 11 s, 248 still waited for their turns, and the last would have waited six minutes. 12 s are promised.

**Cause.** The fix of [L2](bug-L2-custody-under-a-stand-in-goes-early.md) gave four turns in each slot's time, whatever a block's size.

**Fix.** A turn costs its block's bytes, out of four of the largest in each slot's time, so the disk's bound is as it was. A least cost holds small blocks to 16,384 in a retention, which is 26 a second by default.
If leases end more slowly than time passes, and 32,768 are left behind, every block counts as the largest again.

**Test.** `beyond_their_room_as_many_small_blocks_…` in `swarm/tests/leases.rs`.

**Cost.** Up to twice as many records of such blocks.

**What is left.** Large blocks that are asked for together can still wait over 12 s (`known_issue_n_custody2_…`). A block that is called available is kept for a retention, so a bound on the disk is a bound on the rate,
and a client can always ask for more than 12 s of that.
