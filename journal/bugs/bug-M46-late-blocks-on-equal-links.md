# M46: late blocks on equal links at two thirds load (open)

**Found by** a test of [backlogs](../backlogs-under-load.md) on real nodes.

**How it showed.** Ten validators had kernel links of 10 Mbps, with queues of 100 ms and no rates in the roster. A block of 1.7 MB came every 2 s. With no fault, 7 to 15% of the gets took over 2.2 s, and the slowest 3.5 s. With a block every 6 s, all took 1.7 s at most. Release 2e02cc78 shows it too.

**Cause.** It is unknown. The cores were half idle.

**Why it is open.** It was found too late for an attempt.

**Test.** Its script, which is expected to fail.
