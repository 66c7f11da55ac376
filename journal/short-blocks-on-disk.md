# Short blocks on disk

A block of 2 kB took 29 kB of each disk. Every block has at least 64 groups, and each group's proof has 224 bytes, so a short block is mostly proofs. Those were stored twice, and the second manifest began a page of its own.

Proofs and parity follow from the block. So a short block is now stored as its own bytes, and a read encodes it again and compares the root, as a receiver does.

## Options

Only the row in bold was built. The others are computed, for 2 kB.

| option | disk | one lost page costs |
|---|--:|---|
| chunks and proofs | 29 kB | the chunks on it |
| one copy | 4 kB, and 2.3 kB at best | the block, and its claims |
| **two copies, with the saves of one sync in the same pages** | 8.2 kB alone, 4.8 kB among twelve | nothing |
| two copies, and later saves fill the last page | 4.7 kB | nothing, but a torn write could destroy what was acknowledged |
| two copies, packed closer by a later compaction | 4.7 kB, for 13 kB written | nothing |
| two copies, and saves wait for each other | 4.8 kB | nothing, but every receipt is later |

No length is configured. A block of up to 64 KiB is packed if two copies are smaller than the chunks and proofs that the node would keep. That depends on its lane's share of the parity. Two copies of 250 kB would take half as much again as its chunks do.

## Measured

Twelve real validators on emulated links between the world's regions, with slots of 250 ms. The figure is the length of all segments, divided by the nodes and the blocks, so it includes each proposer's certificate. Each is one run, with the data in memory.

| proposers | block | 9ef0a9f2 | now | ratio |
|--:|--:|--:|--:|--:|
| 12 | 2 kB | 29.4 kB | 7.6 kB | 0.26 |
| 1 | 10 kB | 40.3 kB | 25.3 kB | 0.63 |
| 1 | 30 kB | 66.2 kB | 66.2 kB | 1 |
| 1 | 60 kB | 116.7 kB | 116.7 kB | 1 |

Dropping the proofs gives nearly all of it: without shared pages, 2 kB and its share of a certificate would take 8.9 kB, or 0.30. Pages are shared only by saves that wait for the same sync, so a busier node or a slower disk gains more. The aim of 0.2 needs three saves in each sync.

With slots of 100 ms, on four cores of an overloaded host, three runs gave 4.6, 5.1 and 6.3 kB, or 0.16 to 0.21. That is the host's doing as much as the format's. A fourth fell behind, and 18 of its 360 blocks were not delivered; three runs of earlier builds all kept up. With slots of 50 ms, beside other tests, neither build kept up.

## What it costs

- Every read of a chunk encodes the whole block. A start checks the newest 4,096 short blocks, and no more, so that it takes about as long as before.
- Damage to both copies loses the block, where it used to lose a few chunks. A damaged copy beside an intact one is not written again, as a damaged proof is not.
- Chunks that come before a verdict, and those of an invalid block, keep their proofs. There is no block to encode them from.
