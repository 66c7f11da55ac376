# N-mend3: a node that had lost its segments kept or wrote the note of its refill

**Who found it.** A tester.

**How it showed.** The segments of a stopped node were deleted. Or its directory was deleted under it while the other holder was down, and it restarted later. Either way it was ready with none of 20 supplied blocks.

**The cause.** The note said nothing of what the directory held. And a running node wrote it whenever it stopped waiting, though only its memory knew what was lost.

**The fix.** The note has the number of batches in each segment, and is void if a start finds fewer. A node that loses chunks deletes it, and writes it again only when it has them back or they have expired.

**Test.** `nor_one_that_has_lost_a_segment_or_some_of_it` in the store's `refilled.rs`, and `a_node_that_has_lost_chunks_takes_its_note_back_until_it_has_them_again`, in `swarm/tests/inventory.rs`.

**What it cost.** Two small writes, not synced, after each supply and pruning, and once a second at most. A node that starts with an unread segment refills as an emptied one does.
