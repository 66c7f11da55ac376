# Starting a block before it is encoded

**Decision.** We do not. A block leaves when its root is known. At most 20 to 27 ms of about 1,650 lie before that, and the one way to
send checked bytes sooner made blocks slower.

## Where the time goes

Real, for 16 MB over HTTP on loopback, with four coding threads. The machine had twice as much work as cores, so the least of 30 blocks is the best guide to
a quiet one. `bench/experiments/overlap/stages` gives the outer figures, and `timers.patch` beside it (on `b642d02`) the inner ones.

| ms | least | lower quartile | median |
|---|--:|--:|--:|
| the upload | 9.8 | 12.0 | 13.9 |
| encoding, with the signing guard's sync and the look for items beside it | 8.5 | 17.9 | 22.0 |
| of that, parity | | 9.7 | 13.0 |
| of that, hashing all chunks | | 4.6 | 7.1 |
| three trips to the network thread, and noting the root | 0.3 | 0.4 | 0.6 |
| **from the call to the root** | **23.6** | **32.6** | **40.8** |
| at a receiver, the hand-over to its client | 8.0 | 9.7 | 10.9 |

Rebuilding adds 9 ms on four threads and 27 on one. A chain that embeds the node has no upload and no hand-over. We had thought of
70 ms as there to be won. But half of it is at the receiver, where no byte may be given out before the verdict.

## What we tried

| | result |
|---|---|
| **Send slices as they arrive**, each under a root of its own. That is `ahead`, called by the node itself (`slices.toml`; simulated, 64 validators, 10 blocks). | Every block was slower, by 28 to 232 ms: p99 1.76 and 1.75 s against 1.67 and 1.63. Only 0.3 MB left before the root. The rest had to follow as a recipe, which must be searched and coded a second time at both ends. |
| A read buffer of 512 kB, not 64 | The upload took 9.9 ms at least, against 9.8. |
| Not clearing the upload's buffer | 8.4 ms against 9.8, and no difference that we could see in the time to the root. A mistake in the length would then publish an earlier block's bytes. |

## What we did not build, and the most that it could gain

- **Hashing the block's own chunks during the upload.** That is half of the hashing: about 2 ms.
- **Coding during the upload.** Every parity chunk depends on every byte, so only the first of the two transforms could start: under 5 ms. It would also give up
  coding in slices that stay in the cache, which is where [the engine's speed](coding-engine-and-hash.md) comes from.
- **Sending chunks to the entries before the root,** to wait there for their proofs. The proposer's uplink would start sooner. But an entry may pass on nothing unchecked, so the
  slowest receiver's downlink starts when it does now, and that sets the p99.
- **Coding the block in parts**, with a root for each. That changes the root, and each part would need its own k chunks.

The first two would need a second, streaming form of the encoder and of `publish`, for 0.4% of a block's time. A chain that has its bytes early gains over a second by
[calling `ahead`](recipes.md).
