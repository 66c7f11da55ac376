# M46: late blocks on equal links at two thirds load

**Found by** a test of [backlogs](../backlogs-under-load.md) on real nodes.

**How it showed.** Ten validators had kernel links of 10 Mbps, with queues of 100 ms and no rates in the roster. A block of 1.7 MB came every 2 s. With no fault, 7 to 15% of the gets took over 2.2 s, and the slowest 3.5 s. Release 2e02cc78 shows it too, and so does the simulator.

**Cause.** In each slot the next proposer sent its subscribers away, and the last one took some back. The pause of half a second was too short for them to find their balance.
A provider with one subscriber too many then needed over 2 s, and quotas kept the other lane from making that up.

**Fix.** A proposer keeps its subscribers if blocks leave the slowest links a pause of under 750 ms, as it does in short slots.

**Tests.** `subscribers_stay_with_a_proposer_if_…`, and the script. None of its 162 gets is late now, and the slowest takes 2.0 s. In the simulator, eight seeds had 16 to 46 late pairs each, and have none.

**Cost.** Among those ten the best blocks took 1.65 s, and now all take about 1.95 s. Among 16 and 32, blocks take 1.7 s.

**What is left.** With the world's round trips, the same ten still have a fifth of their pairs late, where a third were. The p99 is 2.1 to 3.0 s, and was 2.8 to 3.9 (three seeds).
