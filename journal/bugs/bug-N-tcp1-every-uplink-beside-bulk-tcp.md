# N-tcp1: where bulk TCP fills every uplink, blocks miss even the 12 s

**How it showed.** While [N-seed2](bug-N-seed2-a-followers-upstream-beside-tcp.md) was traced. Eight validators have 12.5 Mbps, and bulk TCP keeps a queue of 0.3 s on each uplink. Blocks of 2 MB took 8.4 s in the median and up to 20 s,
where the links need 1.3. At `702784d` they took 13 and 25 s (simulated, one seed).

**Cause.** A short train beside TCP gets only a small share of the queue, and that is taken for the uplink: those that relayed the first block believed a quarter to a ninth of the truth. Only a proposer competes for its uplink.
A relay keeps below its estimate while the queue stands. The one that was traced sent about 130 chunks a second, and real traffic did not raise its estimate. So all of them together carry less than the chain makes.
Then a block that is no longer live waits at every holder behind the next. The scavenger's pace, which is the cause of N-seed2, matters little here.

**What failed** (simulated). Each rule held only at a node that had had an overdue block within 12 s, and whose first pieces had met a queue.

| | seeds 0 to 7 over 12 s | the worst |
|---|--:|--:|
| as it is | 7 | 25.1 s |
| the live pace for old blocks | 7 | 24.3 s |
| that pace, and at least half of the highest rate ever believed | 5 | 17.1 s |
| competing as a proposer does, and raising the estimate by what is acknowledged on however few paths | 4 | 17.5 s |
| that, at the live pace, and never slowing for the queue | 3 | 16.5 s |
| all of these | 2 | 17.0 s |

On seeds 201 to 220, all of them together left 2 over 12 s (12.1 and 17.5), where all 20 had been (15.7 to 28.8). P5c still broke on 19: a rule that begins after 3 s is too late for custody in 5.
In the seed that was traced, the last node had next to nothing of the first block for 4 s while the second was live. The rules were not kept, since they mend only a part, and trust a declared rate and peers' acknowledgements further. Neither risk was measured.

Not tried: to let relays compete from their first piece, or to disbelieve a train that met a standing queue. Both would change runs in which nothing is overdue.

**Since mended** by [sharing the link](../capacity-and-pace.md). The scenario is now `links/every-uplink-beside-bulk-tcp.toml`.

**Test.** `scenarios/known-issues/N-tcp1-every-uplink-beside-bulk-tcp.toml`, which is expected to fail.
