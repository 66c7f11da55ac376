# N-custody2: beyond its room, a replay's small blocks waited as long as the largest

**How it showed.** Scripted, with slots of 6 s. A node had left 16,384 small blocks behind, and a client asked for 256 more of 100 kB. After 11 s, 248 still waited for their turns, and the last would have waited six minutes. 12 s are promised.

**Cause.** The fix of [L2](bug-L2-custody-under-a-stand-in-goes-early.md) gave four turns in each slot's time, whatever a block's size.

**Fix.** A turn costs its block's bytes, out of four of the largest in each slot's time, so the disk's bound is as it was. A least cost holds small blocks to 16,384 in a retention, which is 26 a second by default.
If leases end more slowly than time passes, and 32,768 are left behind, every block counts as the largest again.

**Test.** `beyond_their_room_as_many_small_blocks_…` in `swarm/tests/leases.rs`.

**Cost.** Up to twice as many records of such blocks.

**What is left.** Blocks that are asked for together can still wait over 12 s: more than eight of the largest, or of any size once 32,768 are left behind (`known_issue_n_custody2_…`). Eight have their turns in time.

**Why it stays.** Three promises meet. A get succeeds in 12 s; a node that said *available* holds the block; the disk has a bound. Nothing shows that a root is old, since any slot may have published it again, and a node that is behind cannot judge
the newest headers. So any one block of a replay may be owed for a whole retention, and all must be kept. A client that always has W of the largest outstanding, and gets each in 12 s, leaves 50 W of them in ten minutes.
W can be 256, which is 12,800 blocks where the disk is sized for 117 and four times that for supplied ones. Each way out gives up one of the three:

- A larger room or a deeper bucket only delays the wait. A higher pace raises the disk's bound in proportion.
- Answering and not saving, as a node with a full disk does, was [L2's first fix](bug-L2-custody-under-a-stand-in-goes-early.md). It rests on a peer's claim, which a liar can make.
- Saving with no receipt, and deleting the oldest, loses a live block that was fetched early in the replay, which is L2 again.

A late get is the least harm of the three, and a chain avoids it by asking for fewer blocks at once.
