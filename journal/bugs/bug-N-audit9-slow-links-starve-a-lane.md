# N-audit9: slow links among eight starve a lane

**How it showed.** Five of eight real validators had links of 6 Mbps, and the others 9 to 20. Some blocks of 2 MB took up to 4.3 s, where 1.25 floors and 0.3 s are 3.63 s. `702784d` took up to 4.1 s.

| cause | fix |
|---|---|
| A fast proposer's bursts overflowed a slow downlink, so its path was taken for a thin one, and halved again and again. At three pieces in a period it never carried enough to be judged anew, and it stayed there for 15 s, though it had become the provider of half of each block | A node with up to ten contacts holds no path to less than 16 pieces in a period |
| A fast proposer filled a slow entry's uplink with copies, which went before all relays. Its subscribers starved | With two lanes, copies and relays take turns. About one subscriber waits for each copy there, so nothing is gained by their going first |

| 30 seeds of 10 blocks, simulated | late | worst, in s |
|---|--:|--:|
| before | 11 | 3.91 |
| the first fix alone | 4 | 3.91 |
| the second alone | 7 | 4.26 |
| both | 0 | 3.42 |

That table counts the blocks that took over 3.63 s. Of 600 more, 15 did at `702784d`, 9 with the first fix, and none with both.
Among 16, where neither acts, 9 seeds had no late block. The real processes have not been run again.

**Tests.** `slow_links_among_eight_…`, `one_of_few_paths_is_never_held_…` and `with_two_lanes_copies_take_turns_…`.

**What is left.** The three with faster links are owed 2.55 s when one of them proposes, by the mean uplink. Some block missed that on 41 of those 60 seeds, with up to 2.96 s. At `702784d` it was 35 seeds, and 2.97 s.
Neither fix touches that, and it has not been traced: `known-issues/N-audit9-a-faster-receiver-among-slow-links`.

**Cost.** Among up to 11 validators, a path that carries under 0.9 Mbps is offered more than that, and loses the rest.

**What failed.** Easing a limit on the word of a few packets, cutting no path while the downlink drops packets, and forgetting a proposer's limit after 1 s each left 1 or 2 late blocks of 120, where there were 2.

**A later fix.** The routers here hold 50 ms, and grants aim at a queue of 55 ms. So the boost for dry lanes rose on full links, until grants came to 2.5 times the link. Downlinks dropped up to 18% of all datagrams, and the resends filled the uplinks.
A full link now gets no boost once its router has overflowed with so short a queue. Test: `a_full_link_gets_no_boost_…`. `links/slow-links-among-eight` holds on its seed, and is required again.

That is a part of the cause. On seeds 1 to 10 the late pairs fell from 16 to 9, but 13 seeds of 20 still have one or two. These were tried too:

| change | result |
|---|---|
| lower the level by the share that is dropped | no fewer seeds fail |
| judge another flow's queue by the first pieces to arrive, and not the first to leave | 11 seeds of 20 fail, and two scenarios of equivocation break on their seeds |
| that, and no boost on any full link | 9 seeds of 20 fail; it would change every network |
