# O511: `SwellOwnBlockNotDispersed` fires on healthy networks

**Found by** the test of the operator's manual, on real processes.

**How it showed.** It fired at a validator with two thirds of the stake, on a chain whose certificates take longer than a slot, and after a refill of repeated bytes.

**Cause.** It subtracted dispersed blocks from published ones. Some can have no certificate, one is always on its way, and a verdict that took no time counted as a publish.

**Fix.** The node counts its own publishes, and as `undispersed` each that could have a certificate and has none after 10 s. The alert reads that. A first fix only excused the validator with two thirds. A second looked for the certificate among the last 1,024, which the test of followers showed to be too few at 108 blocks a second.

**Test.** `test_only_a_certificate_that_is_possible_and_overdue_counts`, and `deploy/alerts.test.yml`.

**Cost.** The new rule is silent for nodes of 0.2.0.
