# N-store30: a block was taken for old while the file of its last save was unread

**How it showed.** On a real node with told slots and a retention of 100, and in 2 of 1,000 scripted histories of supplies, restarts and late reads. A block had been saved under a stand-in, and 90 heights later its proposer's header
went to another file. That began its lease again, so a `supply` succeeded with no save. After 20 more heights the node started while that second file could not be read, and dropped the block at once.

**Cause.** A block is as old as its youngest segment, and only those that had been read were counted.

**Fix.** A start that has an unread segment gives no block an age. A smaller age in place of none would not do: a supply would rely on it, and the next process would find the true one.

**Test.** `a_block_is_not_taken_for_old_while_the_file_of_its_last_save_is_unread`.

**Cost.** After such a start every lease begins again, as when `ages` is lost. So custody may stay for one more retention, and a block that is supplied again is saved again.
With a file that stays unread, that had no bound: [N-store40](bug-N-store40-nothing-grows-old-beside-an-unread-file.md) narrows the fix to the blocks that the file may have.
