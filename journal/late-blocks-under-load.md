# Late blocks under load, traced

Figures are simulated, on one seed, unless they say otherwise. Most of the rejected changes are in [a patch](../bench/experiments/removals/README.md).

## Starvation passed for a backlog

Three late blocks counted as a backlog, and every repair timer then waited for it. But a node whose providers mostly withhold also has three late blocks, and its timers grew faster than the blocks aged.
Blocks now count as queued only while the link is half full, or the oldest one gains.

Providers were also blamed only when a block was in, and a block that was half in got no substitutes. Both now happen as soon as over a quarter of the lanes have been mute for 0.3 s.

| 36 validators at 67% load; a third withholds, and claims to be idle | worst third, s | slowest pair |
|---|--:|--:|
| before | 7.88 | 8.32 |
| only the test for a queue | 1.76 | 3.23 |
| only early blame | 4.49 | 6.71 |
| both | 1.40 | 1.97 |

**Rejected.** Judging a queue by the link's rate alone: full links of 2 Mbps carry little over half their rate in new chunks, and an overload's slowest block went from 42 to 64 s.
Blaming a single mute lane early: in a storm that took an honest provider for a withholder, a slow proposer then seeded a quarter more, and `short-slots-storm` went from 0.61 to 0.71 s.

## A lone holder sent every asker the same chunks

Old blocks already sent first the chunks that nobody had been sent. But a restarted proposer's block is live again, and is read from disk in order of index.
Three chunks in four went twice, the askers had those from each other by then, and the duplicates cost the holder its grants for 2 s.
Unsent chunks are now both read and sent first. Sending them first without reading them first changed nothing.

## Nodes that return

- **The block of the slot in which a node returned stayed live,** though it was fetched by name, and went before the next one. It now becomes old. The next block then took that node 1.8 s, and not 3.1.
- **Under lasting load an emptied node never measured its uplink.** Trains waited for a pause, and short blocks give no two readings in a row. A node on 25 Mbps still believed 100 after 35 s, and had drawn subscribers to match.
  Its own block took 1.1 s. The first probe now waits for no pause, which took `a-tenth-come-back-empty` from 0.99 to 0.45 s on that seed.
- **A proposer refilled slowly.** We had guessed that its credits paid for repair's messages. A log of its packets showed the credits almost unused.
  A capped node let only four questions wait on a link, whatever it could afford. The number now follows the spare bytes. On four real nodes, 1,200 small pins took 27 s, and not 87 (one run each).

## A long block's last seeds

A proposer on 10 Mbps sends its k-th seed after 1.74 s. From Sydney, some of the last ones went to Frankfurt and came back to Tokyo.
After 1.5 s, the seeds around the k-th now choose their entries as a short block does. That gains only about 15 ms (twelve blocks on two seeds).
On seed 4 of `small_blocks_wait_for_a_large_one` it leaves 6 late pairs of 624, where there were 8. **Six are allowed, so that test has no margin.**
Ignoring doubt altogether left 3, but would give the last seeds to any near liar.
At first the rule applied everywhere, and took `brief-storm` from 1.98 to 2.01 s. Equal links have no room for an uneven load, so it now applies only where uplink is plentiful.

## Small blocks from Asia

The nearest fifth of a lane shared a small block's seeds. From Singapore the second nearest of ten is often in Frankfurt, so Tokyo waited 0.21 s.
Fewer entries now share them where the same budget allows it, which for 100 kB is one in each lane. On six seeds of `small-blocks`, the pairs over 0.19 s fell from 87 to 23, and the worst third from 0.184 to 0.180 s.

## Refusals

Slots of 1 s on links of 2 Mbps; the slowest accepted block, in seconds. Each row adds to the one above.

| change | 16 take turns with 3.2 slots' worth | 7 do | 4 in each slot, with 0.8 each |
|---|--:|--:|--:|
| before | 44 | 33 | 32 |
| a block that still gains stays live for 30 s, not 15 | 24 | 20 | |
| a block counts for all of its slot's proposers, and for the growth since the reports | | | 12 to 17 |

At 15 s a queued block had become old. It then waited for all later ones, and no longer counted in the backlog, so more were accepted.

The allowance for growth is nothing for blocks that fit their slots, so a burst at 100% is still not refused. Under lasting load of 160%, as many blocks are accepted with it as without, since a short queue wastes less:

| seconds of growth allowed for | 0 | 3 | 5 | 7, which we chose |
|---|--:|--:|--:|--:|
| pairs over 12 s, on four seeds | 53 to 59% | 26 to 39% | 9 to 16% | 2 to 9% |
| the slowest, s | 42 | 41 | 32 | 31 |

On 12.5 Mbps at 125% and 160%, the last blocks before the first refusal then take 14 and 10 s, so none is refused long before it need be. The first table, and the one below, allowed 3 s at most.

| rejected | result |
|---|---|
| a proposer holds its seeds while 2 s of earlier blocks wait | 23.6 to 23.0 s, and 19.7 to 20.8 |
| timers allow for 9 s of backlog, not 3 | 23.6 to 23.3 s, and 19.7 to 26.1 |
| in a backlog, askers rank as subscribers, and holders keep a block live for longer | at 160%, 25 to 45% of pairs over 12 s |
| in a backlog, no block leaves its lanes | 20 to 50% |
| in a backlog, no seed is overdue | 24 to 44% |

**What is left.** No report shows a backlog before three blocks are late, so the first four blocks of 3.2 s are accepted, and full thin links carry only two thirds of their rate.
A validator that leaves its lanes in a lasting overload asks holders whose uplinks are full, and can wait 30 s.
