# Streams of slices

**The problem.** A proposer that builds a block over seconds left its uplink idle and then needed 1.3 s of it, and a validator could execute nothing until the last byte.
`ahead` fixed the first half for chains that can name their transactions, and not the second: items come in no order, and need not end up in the block.

**Chosen: a stream is a way for a plain block to travel.** Its root is the plain root of its bytes.

- A *slice* is a [blob](blobs.md) whose signed header says which bytes of the slot's block it holds. It is raw or one zstd frame, and is paid for, paced and confirmed by the code that does so for `ahead`.
- The end is the block's ordinary header, with a recipe of 24 bytes that says how much was streamed. A receiver joins its slices, encodes the whole and compares the root.
- A slice that a receiver missed, and a tail that never went, are holes in that draft. Parity of the block mends them, as it does for items that a cache lacks. If all else fails the chunks are pulled.

So from the header on, nothing can tell that a block was streamed. Custody, the store, certificates, repair, supply, `explain` and `verify` did not change, and the five promises rest on the arguments that they had.
Signing gained one function, which reserves a slot without a root.

## What was rejected

**A root over the list of slices,** with each slice coded by itself and kept as it came. A plain block is then the case of one slice, and nobody encodes twice. But:

- "any k chunks" becomes "k of each slice", in every place that counts chunks: placement, receipts, certificates, repair, gets and evidence;
- a validator's custody of a short slice rounds up to a chunk, so 40 slices multiply what small validators keep;
- the same bytes have many roots, so `supply` and every verifier need the cuts, and the commitment is no longer of fixed length;
- what is compressed on the wire would be what is committed to.

**A hash chain through the slices.** It would let a reader hold a proposer to one stream before the end. But a reader must be ready to drop its work anyway, since a stream may never end,
and the final comparison finds every lie. Slices are signed and cannot overlap in the catalog, which bounds what a liar can make a node keep.

## What it costs

- **A second encoding** at every node, after the last slice: about 20 ms for 16 MB in the simulator, at the proposer and again at the receiver.
- **Slices are not evidence.** A proposer that streams two things and signs one block has cost its readers work, and no more. They get `contradicted`.
- **Several proposers divide the slices.** Each slice costs a few messages on every subscription, so each proposer has an equal share of what a link takes. At first only a sole proposer sent any.
- **A slow stream may upload more than 2.4 times its block.** A slice of one byte costs some kB, so a stream is paid for as if it had 64 kB and 100 kB more each second.

## Numbers

Simulated, with 100 validators on links of 100 to 500 Mbps and 16 MB blocks. Times are from the last byte. [The release's figures](figures-of-wire-version-3.md#streams) have the table.

Slices first had the limit of any blob. Built over 6 s, the block was then everywhere in 0.27 to 0.31 s, and in 0.36 s from Tokyo. Built over every slot of 2 s in a storm, it was not: the bare bytes take 64% of the slowest links, and a blob's margin
for 5% loss (1.23), its proofs and resends take the rest. A backlog grew, lanes moved, and the download rose to 1.43.

## Two mends

These were tried once blocks had quotas, each on one or two seeds. The table has the p99 of the best and the worst block.

- **Hurry the last slices.** With a margin of 8%, a slice waits for nearly all lanes, so for the farthest entry. On seeing the recipe, each node raises the limit of the slices of the last 150 ms by 0.4 `k`.
- **A quota for slices:** relays 1.05 and seeds 1.3, each plus the loss. A receiver asks for its deficit, and carries no margin of three times the loss.

| | 6 s, calm | download | 2 s, storm, ten blocks | download |
|---|---|--:|---|--:|
| hurried, with a margin of 2.2 times the loss | 0.23 to 0.33 | 1.23 | 0.33 to 0.70 | 1.31 |
| hurried, by quota | 0.25 to 0.33 | 1.24 | 0.31 to 0.52 | 1.28 |

The second was taken. On a fresh seed, the storm's worst third then took 0.53 s. It costs the proposer 0.2 blocks more. Neither spare nor quota moved the 0.33 s from Tokyo to Sydney, so that is probably two hops through far entries and the two encodings.

## Three more

- **The storm's slow blocks all came from proposers on 100 Mbps:** 0.47 to 0.57 s, against 0.28 s from faster ones. 8 MB a second with 1.35 `k` seeds is more than that uplink, and the last slice waited behind earlier spares.
  A slice's spare seeds now go after the needed seeds of later slices. On the same seed those blocks take 0.34 s.
- **Hurrying did not wake a feed that had reached its quota.** Mending that left Tokyo at 0.33 s. It fell to 0.29 s with the changes to the seeding of short blocks, and we did not trace which of those did it.
- **Five real nodes had downloaded 2.0 times a stream of 1 MB.** Five simulated ones show why. Padding that measures links was 0.5 to 0.8 of so short a block, and proofs 0.13.
  With one lane every seed is copied to everybody, so the seeds' margin added 0.33. That margin now shrinks with the lanes, as a block's does.
