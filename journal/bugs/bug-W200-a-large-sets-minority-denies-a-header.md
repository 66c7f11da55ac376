# W200: a large set's minority denies a header just after a cut (open)

**Found by** the fourth test of the record.

**How it showed.** 33 of 130 validators were cut off together, and the others certified a block at once. About three quarters of the 33 said 404 of its header.

**Cause.** By reading: `Env::reached` counts the validators that a peer has named as its links. That list is older than the cut, so the minority passes for a quorum. It is the analogue of W178.

**Test.** `tests/bugs/ledgers/a_large_sets_minority_denies_a_header_just_after_a_cut.py`, which is expected to fail.
