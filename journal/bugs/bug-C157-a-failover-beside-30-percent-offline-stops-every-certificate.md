# C157: a failover beside 30% offline stops every certificate (open)

**Found by** the test of the late fixes.

**How it showed.** With 30% of the stake down, a validator with 41% crashed, and its spare could not take over. The proposer, who had no spare, got no certificate from then on. After 20 s it was not ready, and signed nothing. Seven equal validators did the same with two down and two failing over.

**Cause.** A spare that waits for its grants counts as offline for everybody. It grants no other key, so their leases lapse. Since the fix of W197 it gives no receipt either, which costs the first 20 s too.

**Test.** `tests/bugs/mends/a_failover_beside_30_percent_offline_stops_every_certificate.py`.
