# S405: a slot that only the second guard file has is freed by a move

**Found by** the test of the core.

**How it showed.** An emptied directory inherited a mark by the second guard file. It was then copied to a new host, which signed that slot again.

**Cause.** The first file's slots were copied into the second, and never the reverse. The mark passed on as if the directory had the slot.

**Fix.** At each start the first file takes in the slots of the second. If that fails, the second draws a new name, and nothing is inherited.

**Test.** `test_a_slot_that_only_the_second_file_has_…`.

**Cost.** One sync at the first start after a wipe.
