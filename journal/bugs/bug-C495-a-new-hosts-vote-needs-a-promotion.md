# C495: among four with one down, a new host's vote needs a promotion (open)

**Found by** the review of changed tests.

**How it showed.** The cases of C123 and C127 pass among four only after `swell promote`, which they did not use to need.

**Cause.** The voter's last host could be voting beside the absent validator. That is a cost of [the fix for crossed hosts](../voters-that-lose-their-marks.md).

**Fix.** None was tried.

**Test.** `test_a_new_hosts_peer_signs_with_no_promotion` and `test_two_restored_validators_sign_with_no_promotion` have the former steps and limits, and are expected to fail.
