# C216: over 2,048 concurrent calls cut each other off

**Who found it.** The test of the clients.

**How it showed.** Of 2,600 concurrent supplies, under 100 had ended after 35 s. A stream that was being written was closed before 2,047 idle connections.

**The cause.** A full pool closed the connection that had been quiet longest. That was the request at the head of the queue, whose client came straight back and closed the next.

**The fix.** Idle connections go first, and uploads and streams last. Of the requests that wait, the oldest goes once a second, and otherwise the median: closing the newest would also close a publish within milliseconds of its arrival.

**Tests.** `tests/regressions/api/test_bursts_of_calls.py`.
