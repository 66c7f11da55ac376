# C85: certificates of a far slot hold up true ones

**Found by** the test of the commands.

**How it showed.** Fifteen crafted certificates, of a slot whose set was in doubt, held up a true one for 29 s.

**Cause.** With C55's fix, each kept all the room for decoded certificates while it waited 2 s for peers.

**Fix.** A certificate waits as its body, with no room, and is decoded again once its set is known.

**Test.** `mistakes::certificates_that_each_fill_the_memory_wait_for_their_set_side_by_side`.

**Cost.** One that has waited is decoded twice.
