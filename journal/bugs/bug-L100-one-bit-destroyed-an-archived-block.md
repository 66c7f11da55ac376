# L100: one flipped bit destroyed an archived block

**Found by** the attack on the fixes to archives.

**How it showed.** A block of 200 kB had 142 of its 143 chunks left, and no peer had it any more.

**Cause.** A follower has no lane, so it saved exactly the chunks that the block needs.

**Fix.** An archive saves the same parity as a supply.

**Test.** `test_an_archive_mends_a_damaged_page_and_denies_no_block_that_it_cannot_mend`.

**Cost.** About 10 kB for each block. One that the last release saved gets it only when a get next rebuilds it.
