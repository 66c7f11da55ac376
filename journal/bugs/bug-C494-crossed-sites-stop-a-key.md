# C494: a partition between crossed sites stops a key under `peers` (open)

**Found by** the review of changed tests.

**How it showed.** Two of four validators have spares, and a partition parts each from its twin. Neither host of the proposer signs in 120 s. S18's case used to require that one does. Its control, in which the voter has no spare, had no signer either.

**Cause.** A spare that waits gives no vote, so neither side has most voters. That is a cost of [the fix for lost marks](../voters-that-lose-their-marks.md).

**Fix.** None was tried. A promotion ends the wait.

**Test.** `test_a_key_signs_between_crossed_sites_with_no_promotion` is expected to fail. S18's case requires a signer with etcd.
