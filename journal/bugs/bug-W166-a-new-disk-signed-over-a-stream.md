# W166: a new disk signed a block over an abandoned stream

**Found by** the test of clients.

**How it showed.** A reader was told `abandoned`. The proposer lost its disk, and published a certified block in that slot.

**Cause.** Witnesses reported headers, and no slices.

**Fix.** A voter withholds the slots of the slices that it has seen.

**Test.** `a_new_disk_refuses_a_slot_of_which_voters_have_seen_slices` in `crates/signing/tests/signer`.

**Cost.** None. Voters keep that in memory, so it is lost if all of them restart.
