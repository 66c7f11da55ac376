# N-mend4: lists that overlapped cut a long one short

**Who found it.** A tester.

**How it showed.** One peer had 300 supplied blocks of the largest size, and two had 140 of those. An emptied node with room for 400 fetched 218.

**The cause.** A peer's share of the room went by all that it had listed, also what was then taken from another list. What was over a share was thrown away.

**The fix.** A block that is not wanted no longer counts for its list. One that is over a share is put off, and taken if that grows.

**Test.** `lists_that_overlap_leave_their_room_to_a_long_one`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
