# What the claims and the terms cost

**The problem.** [Claims](one-claim-for-a-slot.md) add a sync at each voter, and [the feed](a-complete-feed.md) and [custody](owed-by-its-own-term.md) record more. That could slow a turn.

`2fc3de4f` and `b2a814f9` ran alternately, three times each, as release builds on an otherwise idle machine. All nodes were on loopback, so no figure has a round trip in it.
`bench/turns.py` times a turn with told slots, from the publish call to its certificate, and checks every answer.

| | `2fc3de4f` | `b2a814f9` |
|---|---|---|
| turn of 2 kB among 4 over HTTP, p50 in ms | 11.3, 11.1, 10.4 | 11.5, 11.2, 13.2 |
| the same, p99 | 32, 25, 25 | 24, 37, 37 |
| the same through the CLI, p50 | 16.7, 17.6, 18.0 | 16.9, 16.7, 19.4 |
| turn of 2 kB among 16 over HTTP, p50 | 9.0, 10.2, 9.7 | 10.2, 11.0, 10.1 |
| turn of 4 MB over HTTP, p50 | 125, 76, 86 | 77, 73, 109 |
| large blocks through the handle, Gbit/s | 2.81, 4.25, 3.90 | 3.78, 3.97, 3.92 |
| CPU for a small block, in ms | 1.18, 1.17, 1.35 | 1.24, 1.25, 1.34 |
| a feed's backlog, blocks a second | 14,072, 13,472, 12,368 | 12,009, 12,007, 12,401 |

The third run of `b2a814f9` waited 12.8 s for its host's CPU.
A turn among 16 costs about 0.8 ms more, and a backlog of the feed is read about a tenth slower. The other differences are within the spread of three runs.
Slow syncs and real round trips were not measured.
