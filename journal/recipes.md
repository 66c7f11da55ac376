# Recipes: not sending what a validator already has

**Decision.** A proposer finds cached items in its block, and sends a *recipe*: references to them, and the bytes between
them, compressed if that pays. What a receiver lacks are holes, which a few of the block's own parity chunks mend. Only a
matching root makes the result a block. [docs/recipes.md](../docs/recipes.md) has the formats. This file is about
`crates/recipe` and the codec's draft, and not about how their bytes travel.

Sizes and processor times are **real**. Times on the wire are **calculated**, at 100 Mbps, with 1.2 bytes on the wire for each of a recipe
and 1.15 for each of a chunk. Figures marked *prototype* are from [its report](../bench/experiments/recipes/README.md),
which has its code and its output.

## The problem

16 MB of random bytes take 1.28 s on 100 Mbps, and we were within 8% of what our wire allows. But a real block
compresses, its proposer had it seconds before, and most of it was in everybody's mempool. The root, the verdict and custody
must not change, nobody can know who has what, and any hint may be a lie.

## What it sends

`cargo bench -p swell-recipe`, in kB. Random items have log-normal sizes, with a median of 250 bytes. The real block has
33,838 transactions of Ethereum, Bitcoin, Solana and Celestia, shuffled. With `known`, 70% are public and a receiver lacks 2% of those.
With `ahead`, all but the last 24th went ahead.

| | random, 16,000: recipe | parity at p99 | real, 13,780: recipe | parity at p99 |
|---|--:|--:|--:|--:|
| neither call | none | | 9,367 | 0 |
| `known` | 5,048 | 360 | 2,840 | 474 |
| `ahead` | 763 | 0 | 544 | 0 |
| `ahead`, and the block keeps that order | 687 | 0 | 421 | 0 |
| both | 422 | 360 | 427 | 474 |

Compressed alone and shuffled, Ethereum's transactions come to 0.57, Bitcoin's to 0.85 and Solana's to 0.34. The finder missed under 1 kB of what
went ahead, in both blocks. A node with an empty cache gets 5,048 kB and 12,138 of parity with `known`, which is 0.13 s more than the plain block.

## What it costs

Milliseconds on 1 / 2 / 4 threads, for 16 MB. Each is the best of 45 runs on a 32-core Xeon with a load of 50 to 90, so the figures
for several threads are too high. Encoding takes 17 / 9 / 7, and a plain rebuild 27 / 15 / 9.

| | make | look up | draft | mend and check |
|---|--:|--:|--:|--:|
| empty cache, random bytes | 0.5 / 0.3 / 0.2 | | | |
| full cache, nothing matches | 38 / 21 / 10 | | | |
| `known` | 29 / 16 / 11 | 7 / 6 / 7 | 2 / 1 / 1 | 32 / 18 / 11 |
| `ahead` | 13 / 7 / 6 | 1 / 1 / 1 | 2 / 1 / 1 | 15 / 10 / 7 |
| both | 17 / 10 / 6 | 7 / 7 / 7 | 2 / 1 / 1 | 32 / 21 / 11 |
| compressible | 33 / 18 / 15 | 0 | 2 / 1 / 1 | 15 / 8 / 10 |
| real, neither call, 13.8 MB | 46 / 26 / 21 | 0 | 6 / 3 / 2 | 13 / 8 / 7 |
| hostile: a false lead at every byte | 10 / 6 / 3 | 0 | 7 / 7 / 2 | 16 / 9 / 7 |
| hostile: a million items of 16 bytes | 76 / 75 / 59 | 23 / 38 / 23 | 10 / 6 / 4 | 16 / 10 / 10 |

Before the block, on one thread, 16 MB of items take 23 ms to hash and copy, 16 to add to a full cache, 10 to queue, 7 to pack and 4 to unpack.
Real ones take 48 to pack. Looking up known items gains nothing from threads. We left that, since the parity is still arriving meanwhile.

## Options that lost

**Asking for missing items**, as Bitcoin's compact blocks do. The table gives what the p99 receiver of 300 lacks, which is the least that asking
could fetch, and the parity that mends it.

| share lacking | 0.1% | 0.5% | 2% | 5% | 10% |
|---|--:|--:|--:|--:|--:|
| random: lacking, kB | 23 | 83 | 263 | 612 | 1,196 |
| parity | 33 | 115 | 360 | 826 | 1,585 |
| real: lacking | 120 | 156 | 383 | 836 | 1,420 |
| parity | 128 | 181 | 474 | 1,019 | 1,752 |
| the most that asking could save on the wire, random, ms | 1 | 3 | 9 | 20 | 36 |
| its round trips, nearest contact first, ms (prototype, modelled) | 106 | 212 | 322 | 483 | 648 |

A draft with no holes is also checked 4 to 17 ms sooner. So at 2% asking gains 26 ms at most, and it cannot begin until the references have come.
Then it needs a round trip, and usually more, because each peer lacks 2% of what it is asked for. Parity is pushed, and waits for nothing. Asking could
win only if its round trips were hidden behind a long run of literals, and then by about 3% of the block's time. We did not build it: it would need
a second kind of request, with its own defences against peers that withhold or flood.

**A root over parts.** Each batch would have its own root, and the block's would list them. That saves all of `ahead`'s coding after `publish`:
at most 48 ms on one thread and 21 on four, and under 10 ms of references. But the root would then depend on how the bytes were sent, so a block that is
published twice, or rebuilt by a chain from its own store, would have two roots. The block would also have to use each batch whole and in order, and `known`
and compression would gain nothing. No saving makes up for the first of these, so it was not built.

**Whole chunks as holes**, as in FIBRE. An item of 400 bytes then costs one or two chunks of 1,408. At 2% lacking that takes 1,042 kB, and strips of 128 bytes 356.
Strips of 64 take 324, and a third more processor time (prototype).

**zstd with the batches as its prefix.** It is ten lines, and made 833 kB in 63 ms (prototype). It needs every batch, and cannot serve `known`.

**Positions from the chain.** They would save 6 ms of finding (prototype), and change `publish`.

**Other compressors and levels.** lz4 and snappy leave 0.60 of Ethereum where zstd leaves 0.55 (prototype), which is 77 ms on the wire. For zstd,
these are the milliseconds to pack, send and unpack 16 MB on two cores, in the chains' own order (`levels`, beside the prototype).

| level | −1 | 1 | **2** | 3 | 5 |
|---|--:|--:|--:|--:|--:|
| Ethereum | 864 | 864 | **856** | 856 | 890 |
| Bitcoin | 1,324 | 1,331 | **1,306** | 1,327 | 1,342 |
| Solana | 671 | 650 | **528** | 537 | 562 |

**A layer above Swell** would certify the recipe, and not the block.

## Where the prototype was wrong

- **It left long gaps as holes**, to keep the recipe small. But a hole costs all of every strip that it touches, and forces a decoding, where a literal costs
  its length and may compress. `ahead` took 377 kB and 842 of parity, and now takes 763 and none: 40 ms less on the wire. `known` gains 61 ms. Holes remain
  for one case. With small items, a node with an empty cache would get the recipe and then nearly the whole block, so the proposer leaves longer gaps out
  until that node loses under 0.3 s. [Once we had simulated that node](blobs.md#empty-caches), this case came to include `known` itself, which now sends 604 kB and 5,479 of parity.
- **It gave every item a short id of 6 bytes**, and sent the block's length prefixes too: 10 bytes an item. An item that went ahead now has a number in a batch
  that is named once, and the usual prefixes are implied. That is about 3 bytes an item, and receivers need not hash those items. A known item's id has 5 bytes,
  since its length must match too.
- **It salted the cache with SipHash**, in 16 ms. The digests are fixed before the salt is drawn, so a universal hash is enough. The whole look-up now takes 7 ms, in a cache of 55 MB where the prototype had 128.
- **Its finder was a trie that could not forget**, and took 94 ms to build. Ours keeps one anchor for each item, as items come and go.
- **It made each strip's erasure locator from scratch.** Keeping one of its three transforms, and vectorising the others, took mending from about 40 to 32 ms.
- **It chose zstd's level 1 and frames of 256 kB.** That leaves 0.42 of Solana's transactions, and level 2 with frames of 1 MiB leaves 0.33.

## Our own wrong guesses

- We predicted the parity from four made-up receivers, which was enough for 96% or more of receivers with random items. With real ones it was enough for only 80 to 94%
  at up to 2% lacking, because a few transactions have over 100 kB. It now takes the worst of 256, and is enough for 98% or more in all ten cases.
- The first finder missed an item whose beginning was another item. Such an item is now anchored where the two differ.
- A rebuild does not hash the chunks that were already checked, and it is tempting to do the same for a draft's parity. That would be wrong: a strip with few holes computes
  the spare parity afresh, and could hide a lie in it. We planted this bug, and `no_draft_makes_an_inconsistent_root_available` catches it.
- **The finder jumped past every item that it found.** A short item can be a common word of many others, and then the jump hid their anchors. Real transactions never showed this. With the lab's compressible
  ones it missed 8% of what went ahead, and 20% where they compress to 0.3. It now goes on through items of under 128 bytes, and misses 0.02% and 0.6%. A block of a million tiny items takes it about twice as long.
- **We took an item that was not found to be unused.** Unused items raise the proposer's cap, so those misses let it send 3% too much, which the search caught. If the finder has skipped any bytes, only
  what cannot fit in the gaps now counts. An item that is built around another of 128 bytes or more can still be missed and counted.
- **We priced every recipe for 100 Mbps.** The table has what compressing changed (simulated, mean p99 of four blocks, 24 validators, ms). The price now follows the slowest tenth of the proposer's contacts, and a recipe
  must promise 10 ms. A recipe with no parity had also been priced as dearer than a block, so blocks that compress only a little were sent plainly. We then capped the rate at 500 Mbps, and at 100 for
  known items, because a chain on fast links wants its bytes saved too. That gave back one cell, which is simulated with one coding thread. So a node with one thread now goes by the true rate, and
  the cell is 0 again. With two threads, the times above say that compressing pays up to about 2 Gbps. On faster links it can cost 20 ms, which we accept for the bytes.

  | slowest links, block, share left | 100 Mbps, 16 MB, 0.55 | the same, 0.8 | 400, 16 MB, 0.55 | 1,000, 16 MB, 0.55 | 400, 0.7 MB, 0.55 | 1,000, 0.7 MB, 0.55 |
  |---|--:|--:|--:|--:|--:|--:|
  | before | −542 | 0 | −68 | +19 | +14 | +13 |
  | with the network's rate | −542 | −146 | −68 | 0 | 0 | 0 |
  | with that capped | −542 | −146 | −68 | +19 | 0 | 0 |

## What is left

- A full cache makes the finder look at every byte that does not match, at 2.4 ns each. It could step several bytes at a time, with a larger filter.
- An item that went ahead and was not used is forgotten with its slot. The next proposer must send it again.
- The processor times by which a proposer judges a recipe are constants, measured on one machine.
