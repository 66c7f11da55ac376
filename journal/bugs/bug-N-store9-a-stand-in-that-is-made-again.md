# N-store9: a stand-in that was made again, and then read, was taken to hide nothing

**How it showed.** By reading, and then in a scripted test. A node had lost the file `aside`, and could not read a stand-in at its start. It was supplied the same block in the same slot, and so made the same stand-in.
Once the old one had been read, it vouched for a proposer whose header it might have seen and lost.

**Cause.** A stand-in from the disk was counted as possibly hiding a header only if the catalog did not have its block yet.

**Fix.** It is counted in either case.

**Test.** `a_stand_in_that_is_read_late_may_hide_a_header_though_the_same_has_been_made_again`.

**Cost.** A node that started with no `aside` also counts a new stand-in whose chunks it reads again after a failed read. It then vouches for nobody while that slot is recent.
