# O21: a waiting reader is closed as idle

**Found by** the test of connectors.

**How it showed.** A reader was closed after 11 minutes, whatever its timeout.

**Cause.** A connection counted as idle once its answer had begun.

**Fix.** It is not idle while it has a `SlowAnswer`.

**Test.** `a_connection_is_not_idle_while_its_answer_waits_for_the_node`.

**Cost.** None.
