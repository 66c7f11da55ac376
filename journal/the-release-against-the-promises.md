# The release against the promises

A model that wrote none of the code listed what the brief and the manual promise, recorded clients' calls while real nodes failed under load, and judged the records.
The program is the release build of d85caf12, unless a row says otherwise.

**No run had a wrong byte, a false verdict, lost confirmed data, a second signature or an abort. Time limits were missed** among liars at 67% load, and by the largest blocks of a storm when cores were few. A follower's readiness also flickered once.

## Runs

Each run had cores of its own, out of eight. *Busy* is their usual load. In the rows with a star, other programs filled those cores for some of the runs, which makes their time limits no easier.

    SEEDS=S-S tests/run -n 0 -rP tests/random/FILE.py::TEST
    swell testnet tests/random/testnets/NAME.toml --seed S --coding-threads 1 --detail
    scripts/power-cuts/run --cuts 30 [--trouble errors|full]
    histories/audit/run cap liars --seed S --seconds 90 --plant
    histories/run --strict --large --seeds S
    histories/run --strict --also extras --seed S --count 3

| | what | seeds | busy | result |
|---|---|---|--:|---|
| R | `test_faults_under_load`: spares, clones, both guards* | 774120-3 | 59-95% | 4 pass |
| R | `test_faults_of_paths_under_load`: sentries and two links, once with etcd* | 774120, 774123 | 67-73% | 2 pass |
| R | `test_feeds_under_faults`: damage, moves, sets, an archive, once from disk format 5* | 774120-2 | 46-97% | 3 pass |
| R | `test_full_links_under_faults`* | 774120-1 | 46-100% | 2 pass |
| R | `test_followers_with_no_place`* | 774120-2 | 57-99% | 3 pass |
| R | `test_ceilings_beside_liars`* | 774120 | 100% | passes |
| T | `lying-proposers`: 20 validators and 4 followers; 5 bad encodings, 3 equivocations, 2 withheld blocks, 6 false recipes or slices, 2 proposers that die | 774120 | 70% | holds; p99 1.02 s |
| T | `large-set`: 140 validators, 11 liars, 4 lying proposers | 774120 | 83% | holds; p99 1.17 s |
| T | `forged-bulletins`: 32 followers for 8 places; 6 forge and 2 withhold | 774120 | 75% | holds; followers' p99 0.70 s |
| T | `power-losses`: 10 validators, 32 losses, at last of all at once | 774120 | 62% | holds; p99 0.55 s |
| T | `upload-cap`: 40 validators, 25 to 30% down, 5% loss | 774120 on 3 cores; again on 8 | 66%; 77% at most | **p99 2.045 s**; 1.90 s |
| C | power cuts on ext4: plain, with failing calls, with a full disk* | not seeded | | 90 cuts, 61 with unflushed writes: all hold |
| A | `cap`: 40 validators on the kernel's links | 774120 on 4 cores; 775200 on 8 | 65%; 21% | **p99 2.36 s; 2.11 s** |
| A | `liars`: 6 of 19 lie, with streams and power losses | the same | 96%; 72% | **p99 17 s; 2.96 s** |
| H | histories: one among 140, and three small ones | 774120-2 | 85-92% | 4 pass |

The 15 runs R struck 622 faults, among them 12 of etcd, 12 of sentries and 124 lost, old or damaged disks. `tests/check`, the audit and the histories share no code with Swell; `swell check`, which judges T, does.

Five more runs R used a debug build of 163881f3, and are not in the counts below: two of the feed, and one each of guards, full links and followers with no place, with seeds 776400 and 776401. Four pass, and **one of the feed fails.**

Earlier tries, all on full cores: four of the five T scenarios ran with seeds 77401 to 77404, and a run of 60 power cuts was ended unfinished after six minutes.
`upload-cap` had a p99 of 2.29 s there, and its followers 3.48 s. `lying-proposers` drew a new liar for each lie, which left three validators to judge, so it now names them.
It also broke P4 once: a liar's second recipe leaves from outside the node, so its counters were 115 kB short of the link's. With those added, the block was still within its cap. That lie now goes to a validator whose counters the checker knows to be short.

## Promises

The letters are those of the runs. A count is of judged replies, unless it names something else.

| promise | how, and how often | verdict |
|---|---|---|
| *Available* bytes re-encode to their root, and a root has no other bytes | R 130,881; T 9,224; A 10,608 | held |
| No chunk is served or relayed without its proof; no honest peer is banned | R 11,577 served; T 1.8 million sent, 83 bans of liars | held |
| An inconsistent block is *invalid* everywhere, for latecomers too, and never *available* | 5 flaws; T 1,383, also among 140 and at followers; A 120 | held |
| A good block is never *invalid*, and no verdict goes back | R 50,463; T 12,997 | held |
| 99% have a block in 2 s; 2.2 s if 30% vanish at the publish; 2.8 s among liars | T 3,831 pairs; A 4,296 | **missed** under load among liars, and in a storm on few cores; otherwise held |
| While reachable nodes hold k chunks, the block comes in 12 s | R 7,468 audits; T 9,095; A 10,515 | **missed** 11 times in `liars`; otherwise held |
| A certificate comes in 5 s, has a third, and verifies anywhere; the proposer may then die | R 14,668 made, 7,195 verified; T 281 timed, 280 gets after a death | held, but **15 of 146 were late** in `liars` on full cores |
| A get ends within its timeout and 0.5 s | T 13,690; A 11,850 | held, but for 8 in `liars` on full cores |
| The proposer sends at most 2.4 B, and up to 256 kB more under 1 MB | T 342 blocks, of 10 kB to 1.8 MB, among 7 to 140; A 25 by the kernel's count | held; the kernel's counts reach 0.96 of the cap |
| Confirmed chunks and supplies are served for the retention, across kills | R 45,320; T 15,701, and 129 supplies | held |
| The same across power cuts, in disk format 6; confirmed sets stay | C 84,166 chunks and 384 sets, read with no peer; T 68 losses, 7,715 reads after a kill or loss | held. These cuts are imitated; for real ones see [the runs on machines](wire-5-on-machines.md) |
| An emptied, old or damaged disk serves no bad chunk, and refills before it is ready | R 33 recoveries of whole networks; H 566 refills, 66 shares | held |
| `safe_to_wipe` loses nothing | R 11 drains begun; H 4 drains, 33 handovers | held |
| A key signs one block for a slot | R 6,469 turns, 688 of them offered to twins; C 56 after a cut; H 327 | held |
| Only a named old slot is *expired*; a node that has heard nobody denies nothing; "ask again" has a reason | R 2,748; 658; 31,729 | held |
| No held header is omitted, and a list names every proposer | R 52,465 and 35,780; T 1,941 | held |
| A stream's slices are the block; only its proposer abandons it | R 10,107 available, 414 abandoned; A 805 | held; 3 readers were late in `liars` on full cores |
| After a cursor the feed gives each block once, in order or marked, and leaves no hole unsaid | R 62,302 blocks, and 100,500 owed, while readers hung up and nodes were killed; `test_each_block_comes_once_while_…` kills the reader too, at a validator and at a follower | held |
| A follower has the same verdicts whatever its relays forge, and confirms no custody | T 1,952 verdicts and 1,645 timed pairs | held |
| A follower with no place is not ready without its upstreams, or its old blocks | R 3 runs | held |
| A slow receiver gets every block later, unasked | R 3 runs; the last came 11 to 91 s after the load | held |
| No input aborts a node; memory is bounded | all runs; at most 79 MB in the six R runs that measure it | held |

**Not exercised:** the full size, and 1,000 validators; replayed bulletins, which the liar cannot send; forged bulletins against a client that watches readiness or the feed; followers, sentries or etcd in a set of over 128; liars beside spares or etcd;
a restored etcd; the `local` guard; the takeover's 5 s, a path's 1 s and a move's 10 s; file systems other than ext4; retentions of ten minutes; the advice and `backlogged`; the limits on clients, TLS and the operator's commands, which have cases of their own; the Rust handle.

## The misses

**The largest blocks of a storm.** In `upload-cap`, 16 of 556 pairs took 2.0 to 2.12 s, with 1.8 MB on 10 Mbps and worldwide delays. The bare block takes 1.44 s, so the promise applies.
With seed 77402 the simulator gives 1.84 s where real nodes on full cores gave 2.29. The three cores were over 90% busy for 3 s of this run.
As a control, the same seed ran on eight cores: 1.90 s, with no late pair. A debug build of 163881f3 holds there too. So the 2 s need the spare cores that the guarantees assume, and the margin is 0.1 s. The controls are not in the counts.
On eight cores the audit's `cap` passed 2 s with one block only: 2.16 s, from the slowest link as 30% vanished. The guarantees allow 2.2 s there, and the audit does not. On four cores its driver was 0.46 s late for the worst block.

**Liars under load.** At 67% load with a third lying, the p99 is 2.96 s, and a node that had lost power waited up to 35 s for its backlog. Both are known issues. On full cores the same trial falls much further behind.

**A follower's readiness flickers.** With seed 776401 the archive was ready 8.5 s after a partition of 24 s had ended. It said `no_upstream` 0.1 s later, and was ready again a second after that. Its upstreams ran throughout.
The roster was public, so a bulletin may have aged before a link returned; that is a guess. The test asks twice and so caught it. It is a known issue, and the run was not repeated.

**One short block took 6.1 s** in `large-set`, and does not arrive in 4 s in the simulator either. Its proposer spent its credit when only 36 of the 41 needed chunks had spread. That block was inconsistent, so only the 12 s were promised.
The cause is not known. The same plan with an honest block takes 0.39 s, and 163 more short honest blocks among 140 with liars were all on time, 59 of them on real nodes.

**One withheld block that every client keeps asking for** raised the load of 140 nodes from 68% to 88% of eight cores, and their p99 from 0.43 to 1.07 s. That is one run each, with different liars.

## What the checkers excuse

| excuse | proved? |
|---|---|
| A lost disk voids that node's confirmations. A block is not owed if all who confirmed it have lost a disk and no validator has it (19 of 7,468 audits) | [Yes](losses-that-remain.md), where no copy is left. It is wider for twins, since the loss of either host counts, and it ignores followers' copies |
| A receipt of a key with twins binds no process | No. The record cannot say which signed. `custody` events still bind |
| Under `peers`, no run loses both guard files with told slots, or has twins of two keys; a sole validator may sign twice | [Yes](one-record-for-a-key.md#what-is-left). Two other rows there are choices, and say so |
| A supply may end early if the chain has left a quorum behind | [Yes](losses-that-remain.md#a-supply-in-a-slot-that-no-node-was-told) |
| A restarted node may say `no_validator_set` for an expired set with no last slot | [Argued](what-a-chain-tells-a-node.md), not proved. The excuse looked for the status 200 where the call gives 204, so it had never applied. That is mended |
| `cursor_expired` is accepted from any reader that has had a late block | No. Only a late block after the cursor could justify it. 11 cursors expired |
| `tests/check` allows 3 s more on every time limit | No; it is a margin for shared hosts. T and A have none |
| `swell check` owes no custody for any root of a slot with over two | [No](checking-the-checks.md#where-the-checker-is-more-lenient-than-the-promises-words): the promise drops only the third and later |
| It times no node that was down in the last 6 s, and no block while over 35% are down. It judges no answer of a validator that has ever lied | These are the promise's assumptions, and not proofs |
| P4 goes by the proposer's own counters if blocks overlap, provided that they add up to the link's | No, and [the link's total can pass the cap](the-counts-over-the-cap.md). A's 25 counts need no such trust |
| R and A accept any refusal to publish | No. They do not count [lost turns](../docs/known-issues.md#lost-turns) |

## Repeated on the last code

A second model, which also wrote none of the code, repeated the runs on a release build of 404eff6c, with seeds 474192 to 474195. There were 27 jobs, each on cores of its own out of 32, and none was run twice.

**24 pass and 3 fail. No job reported a wrong byte, a false verdict, lost confirmed data, a second signature or an abort.**

| | jobs that pass | counts |
|---|---|---|
| R | 14 of 15 | 119,959 replies with bytes, 50,791 verdicts, 45,721 reads of confirmed data, 13,592 certificates, 4,731 signed turns, 50,713 blocks of feeds |
| T | 5 of 5 | `upload-cap` has a p99 of 1.91 s, and its followers 2.72 s |
| C | 2 of 3 | 60 imitated cuts, 40 with unflushed writes: 51,170 chunks, 259 sets, 20 refused second blocks. The same build lost nothing in [66 real cuts](wire-5-on-machines.md#real-power-cuts) |
| A | 1 of 2 | 6,565 replies with bytes, 3,404 of confirmed data; `cap` has a p99 of 1.85 s |
| H | 2 of 2 | four histories |

**The audit's `liars` missed its times,** at 66% load on cores that were 78% busy. The p99 is 4.84 s, against 2.96 s before, and the slowest pair took 15.7 s. Of 2,209 verdicts 4 did not come in time, and one of 299 readers was told *missing* after 13 s. This is the known issue, with a worse p99 in one run.

**Power cuts with a full disk stopped after 44 s.** After a cut, the script waits 40 s for the node to be ready or to say `disk_failing`. It said `file_fault`, which the manual also gives for a full disk.
So the script probably accepts too little, but it kept no log to show which file was refused. It had printed no loss. It prints second signatures only at its end, so **this trial gives no verdict on this build.** The store's code is that of d85caf12, which passed it.

**`test_full_links_under_faults` failed with seed 474192.** A validator on 2 Mbps lost its disk at 67 s, and the load ended at 108 s. It fetched about one block a second throughout, and was ready at 241 s.
Its feed gave no block until then, since [a node that catches up holds it back](../docs/feed.md#order). The test sees progress only in the feed, and gave up after 60 s. The node was stopped as its feed began, so the record does not show that feed's end.
`tests/check`, run on the kept record without the blocks' bytes, finds nothing broken. Both tests are unchanged.
