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
