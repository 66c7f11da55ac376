# Slices that stall, and the last tenth of a second

Figures are simulated, and on one or two seeds each, unless we say otherwise.

## A slice that was missed stayed missed

A test of real nodes failed whenever the host paused one of them. A blob was pushed once and then forgotten, since its block's parity would mend it. That suits items.
But a reader waits for each slice in turn, so after one gap it got nothing until the stream's end. `crates/lab/tests/sim/streams.rs` has the cases, which had four causes.

| cause | mend |
|---|---|
| Nobody could be asked for a blob | Slices are kept until their block's header comes, and are fetched by name |
| A node that missed a slice's header did not know its name | It sees the gap from the newest slice, and sends WantSlices |
| A proposer's budget froze when a chain stayed in one slot for longer than expected | It goes on growing |
| A proposer that was cut off drew no confirmers, and then waited for them | It draws them anyway, and asks again when a link is up |

Fetching *items* by name in the same way let a liar give them to one validator, which all then asked. It sent 4.4 MB, over its limit. They are fetched only if half has come, or if the set has one lane.

## Room under the limits

Two scenarios were within 3% of their limits, and a fresh seed broke each: 0.308 s against 0.30, and a download of 1.303 against 1.3.

| change | effect |
|---|---|
| Seed slices to near, trusted entries, as short blocks are | the block from Tokyo: 0.322 s to 0.218 s |
| Cut at 730 kB and not 400 kB, so that fewer proofs and headers go; hurry the last 200 ms by 0.3 `k` | the storm's download: 1.28 to 1.30 became 1.27 |
| Half the margin for loss, and a longer wait before asking | 1.255, but 0.48 s in place of 0.36 s. Dropped |

So the earlier guess was right: the time from Tokyo was two hops through far entries.

## A stream that outran the links

The independent audit found streams 6 to 7 s late at every validator, on idle links with 5% loss.

The first guess was that slices and resends had spent the cap. The proposer's trace showed that it had not: the allowance lasted for another 3.6 s. A stream's slices are paid for on trust,
so with most of them unconfirmed, what was left could not cover the safest route for all of them. The seeder's margin was then negative, and was clamped to one chunk. The tail's parity trickled out under that limit.
The margin is now at least a third of what is to go, which lets the entries hold it if it is spread evenly.

1 MB over 0.75 s among 14 validators on 10 to 50 Mbps; the p99 of 20 blocks on each of two seeds:

| | before | after | not streamed |
|---|---|---|--:|
| 5% loss | 6.6, 7.2 | 0.93, 0.80 | 1.2 |
| two withhold | 5.4, 7.0 | 1.5, 1.9 | 1.3 |
| a storm | 7.3, 7.1 | 1.2, 1.0 | 1.3 |

Twelve variants on a fresh seed had other sizes, counts, rates and build times. Nine stayed under 1.3 s. With withholders, the first blocks of two took 2.6 and 2.7 s, and a storm with a stream of 0.2 s took 2.3 s.
