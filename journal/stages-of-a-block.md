# The stages of a block

**The problem.** [5 Gbit/s](data-path.md) leaves a 16 MB block 51 ms. Upload, encoding, rebuilding and download took over 70 by themselves, and were to take 25.
**They take about 50 on the EPYC, so that is not met there.** On the Xeon they took 18 between two validators. Four validators never had enough quiet cores on it.

The measure is the workload of `bench/throughput/run.py`, with its data in memory. The machines are those of [coding in bands](coding-in-bands.md). Figures are medians of 40 blocks, in single runs.

## Each stage beside its floor

| EPYC, ms | before | after | floor | what the floor is |
|---|--:|--:|--:|---|
| upload | 13 to 16 | 12 to 13 | 9 to 15 | the same client, and a server that only copies. The client's kernel paces it with BBR; with Reno it took 8 to 11 |
| encoding, after the last byte | 20 to 33 | 12 to 13 | 4 | the last two passes on eight threads |
| rebuilding | 30 | 17 | 7 | the codec alone on eight threads |
| download | 7 to 9 | 8 | 4.5 to 7.4 | a server that only sends |

A publish also asks the network thread three times, and waits for a turn each time. Three receivers rebuild at the same moment on one host.
Each moves about 140 MB through memory, which we take to be why they are slower than one alone. That was not shown.

Between two validators on the Xeon the stages took 5.5, 4.9, 4.6 and 3.4 ms. A bare socket there takes 3.5 up and 3.2 down.

## What each change gains by itself

| change | machine | gain |
|---|---|---|
| coding in bands, on four threads | EPYC | encoding 33 to 22 ms, rebuilding 30 to 24; 3.3 to 2.4 CPU-ms a MB. The first of these runs also met fresh memory |
| eight coding threads, not four | EPYC | 3 to 9 ms for each block, and **0.4 CPU-ms a MB more**. Sixteen gained 2 ms, for 1.1 more again |
| encoding during the upload | EPYC | encoding 16 and 18 ms to 13 and 12, for 0.1 to 0.2 CPU-ms a MB more |
| the same | Xeon | 6.4 to 5.5 ms on eight threads, and 10.8 to 7.8 on three |
| saving a block from where it lies | Xeon | the store's own copying, 0.18 to 0.03 CPU-ms a MB. In memory the kernel's copy takes back a third of that |
| `swell get` reads into coding memory | Xeon | 42 to 36 ms |
| one question fewer for the network thread; no memory got ready for small blocks | | not measured by themselves |

The earlier entry said that only hashes could be done during the upload. That was wrong: the lower levels of the interpolation are local too, and with the hashes they are nearly half of an encoding.
An early encoder takes twice its block's memory, so a node has one at a time. Other uploads are encoded when they end.

A direct write needs memory that starts on a page, and the manifest and the proofs had shifted the chunks. A long batch's manifest is now padded with zeros.

## Saving 1.3 times the block

The first try cut a lane's duty itself, so a node kept less of a block with no verdict. Now the duty is as it was until the node has the first k chunks.
From then on it owes those, and its lane's parity up to k / 5. A 16 MB block takes at most 1.27 times its length at any number of validators.
Small blocks take more, since 270 kB of parity are kept in any case, and 2 MB by a lone validator: 1.37 at 1 MB among four.

## What did not help

| tried | result |
|---|---|
| HTTP buffers of 256 and 512 kB, with socket buffers of 1 and 4 MB | up to 1.3 ms less for a download, and up to 3.6 more for an upload |
| huge pages for the heap | 2% less CPU, for 40 to 70 MB more memory |
| writes of 4 and 16 MB, not 1 | 959 and 822 MB/s against 858, with `dd` |
| reserving the slot in the guard before the block is whole | not built. On a disk, the sync added 0.1 to 0.3 ms to a small block's publish |

The compression probe was not among the larger costs of any profile.

## What bounds them now

Of the EPYC's 7.3 CPU-ms a MB, coding has 2.5, saving to memory 0.7 and HTTP 0.4. Saving is nearly all the kernel's, which finds and fills pages of 4 kB. On a real disk it took 0.3.
The next step is to do a rebuild's first pass while its chunks arrive, as an encoding now does. A decoding cannot, and [begins in another way](decoding-before-the-last-chunk.md).

In `full-blocks` with 32 validators a node took 339 and 358 CPU-ms for a block, under a profiler, and 142 MB at most. Coding, HTTP and the disk were about 60 of that, and the network thread the rest.
