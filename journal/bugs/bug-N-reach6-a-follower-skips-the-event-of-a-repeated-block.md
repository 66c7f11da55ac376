# N-reach6: a follower skipped `available` for some repeated blocks, and repeated it at each start

**Who found it.** A tester, in the fix of [N-port6](bug-N-port6-a-follower-dropped-a-repeated-block.md).

**How it showed.** Of 90 missed slots with repeated bytes, 4 to 15 got no `available`. Every later start raised it again for over 90 old slots.

**The cause.** Upstreams list the newest headers first, and nothing reported a header that came after its root's verdict. And only a root's newest slot is saved, so each start took the others for unsaved, and read their blocks.

**The fix.** At each look for gaps such a header gets its root's verdict, if the block is there. A block is read only if its newest slot is unsaved.

**Test.** `an_older_slot_of_saved_bytes_is_reported_…`, in `follower/tests.rs`.

**What it cost.** A slot whose header first comes after a restart has its block read, which also repeats the event of the saved slot. Test: `a_restarted_follower_reports_a_missed_slot_of_bytes_that_it_has_saved`.
