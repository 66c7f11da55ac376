# C150: a ready proposer keeps withholding its own certificate

**Found by** the test of surveys.

**How it showed.** Among 50 validators and with no fault, a client asked a busy proposer for a past block's certificate, by root and with a timeout of 500 ms. Every call gave `catching_up`. Before surveys, the first one gave the certificate.

**Cause.** A past slot's header waits for a [survey](../surveys.md) that has begun after the call. Under the proposer's cap a check begins 8 passes a tick, so it outlasts the call, and the next call needs another.

**Fix.** A certificate of a known block waits for no survey, as before. It is true even if the same bytes have a later one.

**Tests.** Its script, and `a_known_blocks_certificate_waits_for_no_survey`.

**Cost.** In a cut that is not yet noticed, a certificate with no slot named can be an older block's. `/header` still waits.
