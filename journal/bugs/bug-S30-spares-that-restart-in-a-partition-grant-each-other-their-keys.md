# S30: spares that restart in a partition grant each other their keys (open)

**Found by** the second test of grants.

**How it showed.** Two spares at one site restarted in a partition, and signed within 10 s.

**Cause.** The disk does not say that a process was a spare, and a doubtful answer counts as support.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
