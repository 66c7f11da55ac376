# Earliest deadline first

Figures are simulated p99s in seconds, from builds that were made along the way, on one seed, unless they say otherwise. A second figure after a semicolon is the slowest pair.

## The problem

Each kind of transfer had its own place in the order: four tiers, six ranks, four kinds of turn, a flag for excess, a promotion after 6 s and another order in an overload.
Whatever was in a lower class could be passed for ever. And each piece walked the transfers before it, while every waiting feed woke each 8 ms, so a backlog made packets dearer.

## What we chose

Every live transfer has a deadline, and each peer has one queue sorted by it. Only the head of a queue competes for the uplink, and a peer sleeps with its whole queue.
The tiers, the turns, the promotion, `needs_link`, the wait for an overlap, `items_in_turn` and `limit_loosely` are gone. We did not measure the CPU that this saves.

| | before | after | which change |
|---|--:|--:|---|
| `items-ahead-on-busy-links` | 4.2; 7.1 | 0.83; 0.85 | items have a deadline and a quota. The download falls from 1.60 to 1.26. Fresh seeds: 0.83 and 0.77 |
| `a-giant-among-small-blocks` | 1.91; 2.22 | 1.65; 1.81 | the horizon for blocks with a quota, and the two faults below. Two fresh seeds have slowest pairs of 2.02 and 2.12, and miss the 2.0 |
| long blocks at a slow minority (M40) | 14.5; 20.8 | 8.0; 10.7 | debts in place of a class. Arrival order gives a slowest pair of 7.7 |
| a block beside two contested ones | 3.43; 3.89 | 2.36; 2.40 | the horizon for blocks with a quota. Without it: 3.24. Four other seeds of five hold, and one takes 2.81 |
| a live block while 20 old ones are fetched (M47) | slowest 4.5 | slowest 1.9 | the budget, below |
| `four-uneven-proposers` | 1.63; 3.74 | 1.47; 2.43 | debts. It misses its 1.3; 2.1 |
| a real downlink at 80% of the load | 35 blocks of 120 | 86, of the 96 that fit | leaving out whole blocks |

## Hops

Seeds must go before copies, and copies before relays, or the links idle between hops. In an overload the oldest block must go first. So each hop is due a little after the one before.
We began with 0.4 s. On links of 2 Mbps, where a block takes a second, the last block's relays then held up the next one's copies: 2.56 s after a healed partition, and 1.63 with 1.2 s.
But 1.2 s took the slowest pair at 160% load from 9.2 to 12.1 s. So the step is still shorter in an overload. Making only askers later was worse: 3.56 s.

## Debts

| | a flood; calm it is 0.42 | `four-uneven-proposers` |
|---|--:|--:|
| arrival order | 5.9 | 1.18; 1.73 |
| debts alone | 6.8 to 7.5 | 1.39; 2.43 |
| debts, and until it is due a block takes only the room that others leave | 0.49 | not run; 1.52; 3.65 with smaller debts |
| that only in a backlog of over a slot and 0.3 s | 1.15 | 1.50; 2.48 |
| **that once a backlog has had two long blocks** | 0.46 | 1.37; 2.35 |

We had hoped to delete the senders' limit on a flood, and let the receiver's horizon do its work. An order at each sender is not enough: a block that travels whole comes from one sender, with a fifth of a full link,
and its timers then fetch it twice. A horizon comes a round trip after the header, and honest blocks take less than two. So the limit stays, in `room.rs`, and now ends when the block is due.

The two columns conflict. The first slot of that flood has two blocks of 4.3 shares, and so has the worst slot of the four honest proposers. One test allows the next slot's blocks no wait, and the other needs them to wait.
We kept the defence. With every block in debt, as before links are measured, debts made 0.39 s into 3.2, so they count only while most blocks have none.

A new debt at first postponed its proposer's earlier blocks by as much. A flood's first blocks then missed the 12 s in `a-third-floods`, in 7 gets of 6,593. They now only stay from falling due, and that scenario holds.
The flood above then takes 0.62 s, which is close to the half as much again that its test allows.

A lone proposer no longer queues behind itself. That made the short block after its own giant wait 1.2 s longer. Its blocks are passed only if together they would make the next one late.

## The receiver

- **A long block lacked two chunks for 1.5 s.** Every provider had rounded its quota down, so each seemed to owe one chunk, and none was fit to be asked. Lanes that are nearly done are now asked.
- **A queued block asked for nothing,** even when all lanes but one were done. Lanes that are done show that the queue has reached it. With that and a shorter wait, the giant's slowest pair went from 2.52 to 2.18, and with a few more spare chunks to 2.00.
- **Requests for old blocks doubled their rate on a full link,** while no live block flowed. Seconds of chunks were on order when one came. That was M47. Ending rescues on a full link added nothing.
- **A starved receiver sent 2,000 questions a second** over 1.25 Mbps. On a full downlink only the first three transfers now seek other sources. We did not time this alone.
- **A horizon for every short block** cost more than it gave: 3.26 s for the giant's slowest pair, and idle links. It names only blocks of over 0.7 s, or with no quota.
- **A slow receiver's blocks counted as stale** at their senders after 3 s, and later ones passed them. A block is now stale only if it began late.

## What did not work

| | result |
|---|---|
| asking a lane-mate for the holes that an unreachable one leaves, among four | 2.03 to 2.35 s on real links, against 2.2; no gain when simulated. The proposer doubts the two entries that cannot copy to each other, and overloads the third |
| keeping k chunks of the allowance back until seeds are acknowledged | `after-a-brown-out` 6.5 to 4.0, but its slowest pair stayed at 6.5. A stream on full links went from 1.23 to 1.35, and a block of 1 MB could not send k before its first acknowledgement |
| the same only while the uplink has a queue of 100 ms | no gain |
| giving old blocks only their least rate while a live one is over 1 s old | no gain on five seeds |
| granting a lane that holds up its block twice its share, in a backlog | no gain on six seeds |
| for blocks that travel whole, replacing an entry that does not acknowledge, and not waiting for a provider that does not answer | `whole-slots` stayed at 0.49 s for a slot.  |
| asking for exactly the deficit of a short block in a backlog | it met the rounding above |

In the brown-out, a proposer's link falls to a twentieth just as it publishes. All its seeds leave in 0.2 s, and a twentieth arrive. No rule that sends k chunks at once leaves enough of the cap for a second try with its proofs.

## What is left

After a healed partition on links of 2 Mbps, the slowest live block took 1.8 to 2.3 s on five seeds, where it had taken 1.9 to 2.4. [A later change](capacity-and-pace.md#after-the-joining) brought that under 2 s.
`restarts-on-busy-links` keeps its limits for live blocks, and missed the 12 s on one fresh seed of two. Unused items cost an honest block 0.1 s more than they did.
`attacks/found-unasked-relays` had one block of 4.3 s with this change, the new estimator and earned weights together. [Leeches were the cause](leeches-and-deadlines.md).

Old blocks still have a budget and a line of their own at the receiver, and no deadline at their senders. A recipe that names parity still has the older limit, with More.
Every live block has a fetcher, so a tick still costs more in a backlog. The last resort of a live block is still a timer of 0.6 to 1.5 s.
