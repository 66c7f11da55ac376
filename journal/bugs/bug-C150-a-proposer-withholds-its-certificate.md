# C150: a ready proposer keeps withholding its own certificate (open)

**Found by** the test of surveys.

**How it showed.** Among 50 validators and with no fault, a client asked a busy proposer for a past block's certificate, by root and with a timeout of 500 ms. Every call gave `catching_up`. Before surveys, the first one gave the certificate.

**Cause.** A past slot's header waits for a [survey](../surveys.md) that has begun after the call. Under the proposer's cap a check begins 8 passes a tick, so it outlasts the call, and the next call needs another.

**Script.** `tests/bugs/surveys/a_ready_proposer_keeps_withholding_its_own_certificate.py`
