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

## The feed, archives, moves and packs

[A second test](../tests/random/test_feeds_under_faults.py) has 4 to 6 validators, up to three proposers in a slot, and blocks of 0 bytes to 3 MB. Three followers trust their upstreams, and one is an archive. The stakes change every 40 slots.
Two readers follow each node's feed by cursor, through kills, wipes, restores, drains, damaged pages, moves, and absences of over a retention. Every third seed starts from 9ef0a9f2's directories. The machine's load was 100 to 400 on 32 cores.

| build | test | seeds | result |
|---|---|---|---|
| 6eac706d, with the new estimator and scheduler | feeds | 200 to 206, 208, 209, 212, 213 | six have holes: the third find below. Seeds 200 to 202 and 204 met faults of the test |
| 6eac706d | the first test | 300 to 303 | three pass. 301 has five late calls |
| 075217dd, without those, and with the mends | feeds | 205 to 210 | five pass. 209 has four late calls |
| 075217dd | the first test | 304 to 306 | two pass. 306 has ten late calls |

In each of the three runs with late calls, those span one stall of 3.7 to 4.9 s, in which no call to any node began or ended. No control run shows whether the machine or the test's own process stalled.

On 075217dd the feed's runs had 265 faults. Readers got 119,317 blocks, 8,356 of them late, and 142 refusals of a cursor. None was wrong, repeated or out of order, and no refusal lacked a cause. Audits found no hole, and no key signed twice in 6,329 turns.

### Finds

Only the third came from a random run. The others came from asking what an archive or a reader would do in a case that the manual promises.

| find | state |
|---|---|
| An archive whose clock was 30 days ahead deleted, within 6 s, every block that only it had. The guard by running time covered only the network's retention | Mended. The first mend still believed the fastest upstream, so one upstream with the same wrong clock was enough. It now goes by the slowest that it hears |
| A drain called an archive with sole copies safe to wipe | Mended: it is refused |
| A new disk's feed named its oldest slot, and then said nothing of blocks that expired while it caught up. That is a reader's very path after `cursor_unknown` | Mended: they are an outage |
| A block that every holder has lost holds up the feed until it expires | [Since mended](../docs/feed.md#over-http): the feed reports it as `lost` |
| A follower whose upstreams have all left the set is ready, and gets no blocks. It was so before the push of blocks, too | [Open](../docs/known-issues.md#followers) |
| A follower does not find a relay that moves together with its own upstreams | Open |

### What held

These ran once each, on 6eac706d.

- A validator, a follower and an archive report an outage after a kill, a pause, a cut or a full disk. The first two were also restored from an old backup.
- Each of the 40 pages of a segment with twelve short blocks was destroyed in turn, at a node with no peer. No block was lost.
- A trusting follower that had missed 15 sets, or was wiped, got the retained blocks.
- Of 14 public followers, three were wiped and two paused, and an upstream died. All gave all 36 blocks in order.
- A validator and a follower with a downlink of 60% of the load had every block 15 s after the chain stopped.
- About 45 bad or extreme values for the feed, `--keep-slots`, `--advertise` and `--dscp` got a clear refusal, or worked.
- After 5 s of 40% loss, the advice fell from 5,625 kB to 1,339, and was 2,592 after 30 s. It used to fall to 169.

The test itself had to learn that an empty body is a block, that a set must repeat `proposers_per_slot`, and that a node need not verify by a set that had expired before it started.

**Not exercised:** liars, power loss, joiners and leavers under random faults, spares beside the feed's faults, sets over 128, the 2 s, and the upload cap.
