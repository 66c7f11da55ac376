# N-conf2: checks 2a and 2i of the conformance suite timed its own client

**How it showed.** Two audits saw the full suite fail 2a (p99 2.15 and 2.07 s), and one saw it fail 2i. On ten cores of its own it failed 2i again at `7a5300d`, in 431 cases of 512.

The trials were then run on `702784d` and `7a5300d` in turn, on those ten cores of a virtual machine whose others were busy. The number of runs was fixed beforehand, and all are here.

## 2i

The kernel's `TCP_INFO` gave the time at which each request left, and at which its answer arrived. Each figure is the worst of 512 gets. The limit is 0.5 s over the timeout.

| `overload` | build | gets that were late | until the last request left, s | from then to the answer, over the timeout, s |
|---|---|---|---|---|
| beside the other trials of its batch | `702784d` | 511, 511, 135 | 2.16, 1.70, 0.82 | 0.28, 0.02, 0.02 |
| | `7a5300d` | 0, 511, 511 | 0.54, 2.61, 2.19 | 0.01, 0.05, 0.02 |
| alone | `702784d` | 0, 0 | 0.30, 0.31 | 0.004, 0.004 |
| | `7a5300d` | 0, 0 | 0.25, 0.30 | 0.004, 0.004 |

**Cause.** The client began the time of all 512 gets, and then made their connections. That took a quarter of a second of its CPU. In the batch no core was idle, and it spent half to nine tenths of its first 0.5 s waiting for one.
No connection was dropped, and nothing was sent twice.

**The replacement.** `Network.send_now` connects and sends each get before it begins the next. A get's time still runs from before its connect until the client has read the answer, so a node that is slow to accept is still caught.
The limit, the 512 gets and the batch are the same, and the gets come closer together. With the node stopped for 0.7 s as they came, all 512 broke the check.

## 2a

The p99 is set by the first block of 16 MB. The times are from its publish.

| `timed` | p99, s | the last `available` was heard, s | the client then read for, s |
|---|---|---|---|
| `702784d` | 1.86, 1.82, 1.72 | 1.18, 1.45, 1.30 | 0.74, 0.40, 0.43 |
| `7a5300d` | 1.67, **2.23**, 1.53 | 1.40, 1.58, 1.31 | 0.29, 0.70, 0.23 |
| `7a5300d`, with the new client | 1.52, 1.53 | 1.38, 1.37 | 0.14, 0.16 |

**Cause.** One Python thread is the client of all 32 nodes. It gathered, joined and hashed 512 MB, and ran without a pause from the last verdict to the last answer, while most cores were idle. It was not waiting for a disk.
The rest is that 32 nodes share ten cores, and that this machine is [slow to touch fresh memory](../cpu.md#the-first-block-was-the-slowest-and-it-was-memory-after-all): 2.1 s for a gigabyte, and 0.13 s the second time.
Over a third of the cores' time in that block was the kernel's in five runs of six, and its commonest work in the two profiles that were read was clearing pages. The second block of 16 MB, to 22 nodes, was available everywhere in 0.58 to 0.75 s.
Three runs cannot show a difference of 0.1 s between the builds, and their ranges overlap.

**The change.** The client compares a body, as it comes, with the last that it sent. It gathers and hashes only one that differs. The check is the same, and the time still ends with the last byte.
Bodies that differ in their first, middle or last byte, or are shorter, longer or empty, were recorded exactly.

## What is left

With both changes the full suite ran once on `7a5300d`, with the same seed and cores. All 48 checks held, and caught their forgeries. `timed` had a p99 of 1.08 s, and the worst get of 2i ended 0.18 s after its timeout.
Both checks still need cores to spare, as the promise does. The first audit's failure of 2b was not traced, since its record is gone, and it did not come again.
