# O511: a validator with two thirds of the stake always raises a critical alert

**Found by** the test of the operator's manual, on real processes.

**How it showed.** `SwellOwnBlockNotDispersed` never ended there, nor at a sole validator.

**Cause.** Their blocks can have no certificate, and the alert compared published blocks with dispersed ones.

**Fix.** They are also counted as `uncertifiable`, which silences that alert.

**Test.** `test_a_block_that_can_have_no_certificate_is_counted_apart`, and `deploy/alerts.test.yml`.

**Cost.** None.
