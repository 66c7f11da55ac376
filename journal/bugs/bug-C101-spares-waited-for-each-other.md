# C101: a takeover never ended where the voters had spares too

**Found by** the test of [grants](../grants.md).

**How it showed.** Three spares waited for each other. So did one spare and a voter whose own spare was gone, with one of four down. It came with the fix of S18.

**Cause.** A process that cannot rule out its own twin gave no vote.

**Fix.** It votes after 45 s, or at once if it is a spare whose twin has given the key back.

**Tests.** `two_spares_that_need_each_other_…` in `crates/signing/tests/signer`.

**Cost.** [S18](bug-S18-a-voter-with-a-spare.md) is open for longer partitions.
