# Faults under load, checked against each promise

Answers, signing, custody and the wire had all just changed, and their tests came from their authors. [This test](../tests/random/test_faults_under_load.py) was written from the manual alone.

A run has 4 to 7 validators, a follower, one or two spares and up to two clones, under `peers` or etcd, by the clock or with told slots. Every process has eight clients. Three of them offer different blocks for the same slots.
Up to three [faults](../tests/rig/nemesis.py) overlap for 30 s. Then every key must become ready, and every ready node is asked for 30 confirmed blocks. That is done three times.

## Results

Seeds 0 to 23 made 938,000 calls through 925 faults, on a machine whose load was 300 to 900 on 32 cores. Seed 13 ran on cc7f371c, and the others on a909c8f5. **By the final checker twelve runs pass, and twelve fail, all by being late.**

| promise | exercised | broken |
|---|--:|---|
| Bytes match their root; a chunk has its proof | 122,808; 27,068 | 0 |
| A key signs one block for a slot | 14,281 turns, 3,756 of them offered to several processes | 0 |
| A header was offered, is in turn, and is the one that the call selects | 349,726 | 0 |
| A node never omits a header that it has shown, or has a receipt for | 132,456 | 0 |
| Every proposer is listed or `unheard` | 96,461 lists, 42,344 with `unheard` | 0 |
| *Abandoned* means withdrawn or contradicted | 608 of 48,362 readers | 0 |
| *Expired* needs a named old slot | 8,261 | 0 |
| A verdict never goes back | 73,111 | 0 |
| A node that has heard nobody is not ready, and denies nothing | 1,932 | 0 |
| "Ask again" gives its reason | 149,410 | 0 |
| A node does not deny what it has confirmed | 95,769 | 0 |
| A certificate has over a third, and no node refuses it | 28,787; 13,608 verified | 0 |
| No node aborts or fails to start | 925 faults | 0 |
| After the faults, every node has each confirmed block, header and list | 23,871, of which 124 were excused and 8 expired first | 29 gets at a follower were given up after 15 s (seeds 2, 3, 7, 9) |
| Within 12 s, and 3 s of slack | the same | those and 22 more: 4 at a follower, 18 at validators (seeds 7, 23) |
| Every key is ready within 90 s | 72 | 2, both a follower that was `refilling` (seeds 3, 13) |
| A call ends in time | all | 282 in ten runs, each around a stall of the whole test of 2 to 9 s |

Seeds 0 to 11 stopped asking after 15 s, so they cannot tell late from lost. Later ones ask for 60 s, and still fail at 15 s. In those no block that was owed stayed away.
As a control, `--guard local` with seed 2 signed at least three slots twice in a minute, and the checker said so.

## A link's estimate stays low after loss

Four validators on unlimited links published 150 kB in each slot of 0.6 s, with 5 s of random loss. The table has `advised_block_bytes` in kB, which was 5,625 before.

| loss | after 5 s | after 65 s |
|---|--:|--:|
| none, or a full cut | 5,625 | 5,625 |
| 20% | 775 | 2,141 |
| 40% | 169 | 307 |
| 40%, on 9ef0a9f2 | 162 | 219 |

Seeds 2, 3 and 23 show such estimates while their blocks are late, so that is the likely cause. Seed 13 does not. Neither is mended.

## What is excused or left out

- **A block is excused** if every node that confirmed it has lost a disk since, and no validator has it. No copy is then promised: see [certificates](certificates.md), and [the losses that remain](losses-that-remain.md). A receipt does not say which host of a key signed it, so the loss of either counts.
- **No second signature is excused.** Under `peers`, two faults are not drawn, since [no rule can survive them](one-record-for-a-key.md#what-is-left): the loss of both guard files with told slots (`a_witness_that_crashes_…`, `a_snapshot_of_…`), and twins of two keys (`crossed_hosts_…`).
- **Not exercised:** *contradicted*, *invalid*, liars, changes of the set, unequal stakes, told proposers and unjudged headers, wrong clocks, drains, power loss, a restored etcd, sets over 128, the share that a refilled node holds, the 2 s, and the upload cap.

## What the test got wrong

- `a_verdict_never_goes_back` took a block for retained because its bytes were published again *later*. A later slot now counts once that process has shown its header.
- A stopping node's `/readyz` says `stopped`, and needs no `reason`.
- Seed 13 first killed a clone that was still starting, and blamed the clone. A clone now draws faults only once it runs.
