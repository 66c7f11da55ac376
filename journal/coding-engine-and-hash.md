# The coding engine and the hash

**Decision.** The code is that of `reed-solomon-simd`, byte for byte, but we drive the transform
ourselves, with a GFNI kernel where the processor has one and the library's kernels elsewhere. The hash
is BLAKE3, sixteen chunks at a time when the `swell` program codes. Rebuilding 16 MB fell from 209 ms of processor time to 28.

All figures are **real**: medians on a 32-core Xeon VM with AVX-512, GFNI and SHA extensions. Other work
was running. Between runs, one-thread figures moved by up to about 25%, and four-thread ones by up to 2x.

## The problem

Coding is on the critical path twice: the proposer cannot send until it has the root, and a receiver
cannot deliver until it has checked it. On a testnet it is worse, because every node rebuilds at the same
instant on shared cores. The first version (650ec73) called the library's `encode` and `decode`. It took
76 ms to encode 16 MB and 209 ms to rebuild it, a seventh of the 2 s budget on an idle core.

## Engines

Milliseconds on one thread to compute the missing half, as encode / decode, with no hashing. Decoding
starts from a random half of the groups and must yield the parity too, since the verdict needs it.
"Sliced" is the best of four widths. (`cargo run --release` in `bench/experiments/coding`.)

| | 100 KB | 2 MB | 16 MB | 128 MB |
|---|--:|--:|--:|--:|
| reed-solomon-simd 3.1 | 0.06 / 0.48 | 1.9 / 8.5 | 24 / 139 | 376 / 1,321 |
| the same, sliced | 0.06 / 1.04 | 1.8 / 8.3 | 26 / 106 | 241 / 792 |
| commonware-cryptography 2026.10 (GFNI) | 0.05 / 0.15 | 1.3 / 4.6 | 20 / 85 | 280 / 805 |
| the same, sliced, with one plan | 0.03 / 0.12 | 1.1 / 3.9 | 17 / 56 | 165 / 419 |
| **ours, on the library's kernels** (AVX2) | 0.06 / 0.17 | 1.8 / 4.6 | 23 / 51 | 213 / 455 |
| **ours, GFNI** | 0.03 / 0.08 | 0.7 / 1.6 | 8 / 20 | 83 / 171 |

Slicing the library helps less than we hoped, and hurts small blocks, because it computes the erasure
locator again for each slice, over the whole field. It also needs a second pass for the parity.

Commonware's fork fixes both, and was the real rival. It lost on two counts: it decodes blocks of 2 MB and
more about 2.5 times slower than ours, and with its default features it brings 127 crates where the
library brings 4.

Ours is about 700 lines, with five one-line `unsafe` blocks: four calls to code for detected instructions,
and a prefetch. The library remains the oracle: a test compares both kernels with it at every depth of
transform. Two observations kept the code small:

- In a Cantor basis, three levels of a large transform are one transform of 8 points on wide rows. So a
  kernel needs only that, and the library's engines can supply it unchanged.
- A GFNI matrix is linear in its constant, so 16 KB of tables cover all 65,536 constants. The library's
  table is 8 MB, in every process.

## The hash

Nanoseconds for one 1,408-byte chunk, from the same experiment:

| | one at a time | sixteen at a time |
|---|--:|--:|
| BLAKE3 | 1,399 | 230 |
| SHA-256 | 1,021 (`sha2`) | 463 (commonware) |

A receiver hashes k chunks singly, as they arrive, and the other k in batches, to check the root. The
sums are close: 1,629 for BLAKE3 and 1,484 for SHA-256. **In total time SHA-256 wins slightly.** But the
single hashes are spread over the download, while the batches are pure waiting, at both ends: 3k of them,
or 8 ms against 16 at 16 MB. Batched SHA-256 also needs the heavy dependency, and single SHA-256 needs the
SHA extensions to be this fast. So BLAKE3.

### Who pays for batching

Batching calls `blake3::platform`, which that crate says is for benchmarks only. At first the codec
always used it, and held `blake3` to version 1.8, which bound every program that embeds Swell. We
expected it to be worth about 40 ms of processor time at 16 MB, and meant to turn it off.

Milliseconds, one chunk at a time → batched. Each is the median of three alternating runs of
`cargo bench -p swell-codec [--features batch-hashing] -- 2 16`, at a load of 10 to 13:

| | encode | rebuild from random groups | saved at both ends |
|---|--:|--:|--:|
| 2 MB, which stays on one thread | 8.3 → 1.0 | 5.5 → 2.0 | 11 |
| 16 MB, one thread | 64 → 18 | 48 → 28 | 66 |
| 16 MB, four threads: waiting | 21 → 8 | 21 → 14 | 20 |
| 16 MB, four threads: processor time | 71 → 22 | 60 → 36 | 73 |

So it is worth about 70 ms of processor time, and every block waits for all of that work: 1% of the 2 s
budget with four free cores, and 3% with one.

No public interface keeps the gain. `blake3::hazmat` gives one value for a whole subtree, and we need
one for each chunk. `Hasher` fills its lanes only from the kilobytes of one input, and a chunk has two.
A tree that was BLAKE3's own would need chunks of 1,024 or 2,048 bytes, and a new commitment.

**Decision.** The libraries use only the public interface, and accept any `blake3` 1.x. Batching is the
codec's feature `batch-hashing`, off by default. The `swell` program turns it on and holds the version,
which binds nobody else. The roots are the same: CI checks the test vectors both ways, and a test
compares batches with `keyed_hash` at every length in use.

`swell-node` later turned it on by default, and holds `blake3` to 1.8 for that. Once coding was [in bands](coding-in-bands.md), single hashes were the largest cost of an embedded node's coding.

## Memory

Processor milliseconds (and page faults) to rebuild from random groups on one thread. Huge pages were
turned off with `prctl(PR_SET_THP_DISABLE)`.

| | 2 MB | 16 MB | 16 MB, 64 processes at once |
|---|--:|--:|--:|
| ordinary pages | 3.2 (978) | 41 (8,838) | 60 (9,249) |
| huge pages | 2.4 (2) | 27 (18) | 45 (429) |

At first we built no pool of buffers. With huge pages, clearing them is 7% of the benchmark's profile, and a
pool holds two blocks' worth of memory in every idle node. [cpu.md](cpu.md) says why one came later. It
is global to the process, as an allocator is, and changes no result. Passing it explicitly would add a
parameter to `encode`, `rebuild` and all their callers, so we have not.

## The result

`cargo bench -p swell-codec --features batch-hashing`: processor milliseconds on one thread, hashing and allocation included.

| | 100 KB | 2 MB | 16 MB | 128 MB | first version, 2 MB | first version, 16 MB |
|---|--:|--:|--:|--:|--:|--:|
| encode | 0.09 | 2.1 | 17 | 149 | 6.9 | 76 |
| rebuild from all the originals | 0.09 | 1.7 | 15 | 152 | 7.6 | 94 |
| rebuild from 95% of them | 0.13 | 2.3 | 27 | 239 | 14.2 | 188 |
| rebuild from random groups | 0.13 | 2.4 | 28 | 239 | 14.3 | 209 |
| rebuild from random chunks | 0.14 | 2.8 | 32 | 276 | 14.4 | 211 |
| check k chunks as they arrive | 0.16 | 2.4 | 20 | 108 | 2.2 | 20 |

On four threads, 16 MB took 8 ms to encode and 14 to 21 ms to rebuild, for 20 and 33 to 49 ms of
processor time. The sizes above are kind to 128 MB (k is just under a power of two) and unkind to 2 and
16 MB (k is 69% of one).

## Wrong guesses

- **That having nearly all the originals would be nearly free.** 95% costs the same as half, since the
  upper levels of the transform are the same whatever is missing. Only 100% is cheaper. So the protocol
  gains little by preferring originals.
- **That the narrowest slice would be fastest**, since only it fits the cache at 16 MB. Rebuilding from
  random chunks took 38, 33, 32, 36 and 43 ms at 1, 2, 4, 11 and 22 columns, and from random groups 28,
  28, 30, 32 and 42. We use two, and more when the work area stays under 512 KB.
- **That threads always help.** At 2 MB, four threads saved about 1 ms of waiting and cost a third more
  processor time. Blocks of up to 2 MiB now stay on one thread.
- **That bounds checks were what made the derivative slow.** Removing most of them gained 5% at 2 MB and
  nothing at 16 MB, where it waits for memory.

## Not measured

ARM. The code for other architectures passes the tests when forced on x86-64, but has not run on NEON,
and has no prefetch there. On x86-64, prefetching took the portable kernel's 16 MB encode from 35 ms to 23.

A third kernel, for AVX2 without GFNI, came later. [cpu.md](cpu.md) says why.
