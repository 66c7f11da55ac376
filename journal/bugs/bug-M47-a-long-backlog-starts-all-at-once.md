# M47: a long backlog starts all at once, and starves live blocks

**Found by** a simulation of [a count over the upload cap](../the-counts-over-the-cap.md). It has not been run on real nodes.

**How it showed.** A quarter of 16 validators were cut off for five minutes at 20% load. One on 4 Mbps then fetched 45 old blocks at a time, with 900 requests a second. A live block took it 14.6 s.

**Cause.** A rescue's trials take none of the window, so that liars cannot use it up. With two rescues under way the window seemed free, and another overdue block started every 10 ms.
Each was starved by the others, and was rescued too. The holders then owed nine seconds of the link.

**Fix.** While the link is busy and old blocks are owed more than their window, they start no faster than the window could carry them (`Transfers::is_overbooked`).

**Test.** `a_long_backlog_does_not_start_all_at_once_…`, with a cut of two minutes. Its p99 was 2.24 s with 11 late pairs, and is 1.91 s with 3.

**Cost.** On a busy link, each root that liars claim and withhold can put off the next one's start by up to 2 s.
