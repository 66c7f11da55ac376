# An audit of the new core

The protocol's core, custody, certificates, the limits on clients and the transport were all rewritten after
a64efa2. An auditor who wrote none of the code listed the promises, failed real nodes under load, and judged
what their clients sent and got back. To repeat it, in about 4 minutes and on a quiet machine:

    conformance/run --swell target/release/swell

## The promises

They come from the README, [the guarantees](../docs/guarantees.md) and the project's requirements.
Checks in bold are new.

| promise | checks |
|---|---|
| Available bytes re-encode to their root | 1a to 1c |
| Live validators have the block within 2 s at p99, also beside members that lag | 2a |
| A get ends within its timeout and 0.5 s. The suite had allowed 1 s | 2b |
| While k chunks are in reach, asking for 12 s gets the block | 2c, 2f |
| A certificate has over a third of the stake, and one signer of it is enough | 2d, 2e, 9c |
| It comes within 5 s if others with over half of the stake are live | **2g** |
| A node never calls missing what it holds, and says when it is overloaded | **2h**, **2i** |
| An inconsistent encoding is invalid everywhere, with evidence | 3a to 3c |
| The proposer sends at most 2.4 times the block, also across a restart | 4, 4b |
| Custody outlasts a kill, is served for 100 slots, and is restored after damage | 5a to 5e |
| An honest node signs one root for a slot, and equivocation is reported | 6a, 7a to 7f |
| No honest node is blamed, none aborts, and the API answers as documented | 8a, 8b, 9a, 9b |

The suite had no zero stakes, lagging members, partitions, changes of epoch or overload. Six trials add them.

| trial | what it does | against a64efa2 |
|---|---|---|
| `uneven_stake` | Zipf and zero stakes; exactly a third is live, and one unit more; all die as the certificate comes, and its poorest signer alone serves an empty node | fails: two certificates without the stake |
| `whale` | one validator has two thirds | fails: a certificate that cannot exist |
| `lagging` | a quarter of the members are 50 slots behind | its first form fails: p99 2.39 s |
| `overload` | 512 gets of absent roots at once, and then no descriptors | fails: 36 answers of 404 for blocks that it held |
| `partitions` | a third is cut off, in each direction and in both, while each side publishes | not run |
| `epochs` | four sets with other stakes and lanes, while proposers die, a disk is lost and a node is told late | not run |

Each new check also has a forgery, which every run must catch.

## What the runs found

All figures are real, from release builds on a shared machine with 32 cores.

| commit, seed | load | requests | stops | damaged disks | result |
|---|--:|--:|--:|--:|---|
| 526ad07, 2 | 12 to 25 | 33,590 | 558 | 128 | all 35 checks held; p99 1.26 s, upload 2.17 B |
| 0cc6629, 3 | 30 to 69 | 31,176 | 549 | 124 | **failed** 2a, 2b, 2g and 2i; the other 31 held |

Neither run had wrong bytes, a lost chunk, a false certificate, a second root or an abort. The failures were these.

- **2a and 2b in `timed`.** One 16 MB block took 2.82 s, and twelve of its gets ended up to 0.11 s late.
  The other such block took 1.11 s.
- **2i.** The answers were right, 256 of each kind, but 273 ended up to 0.65 s late.
- **2a in `lagging`.** The trial was wrong. Its clients asked only after the certificate, at 2.19 s, for a block that all had at 1.43 s.
  They now ask at once, and 2g judges the certificate.
- **2g.** The check was wrong. It blamed a node that refused to sign after its guard had been damaged, which
  [is documented](../docs/storage.md). Only the one turn that the documents allow is now excused. The first
  correction excused every later refusal too. That hid a fault: a restart after the skipped turn cost a second one.

The 2 s assume cores to spare, and there were none. To tell load from a fault, `timed` and `overload` were run
once more without the other trials, at a load of 28. They held, with a p99 of 1.15 s. That points to the load, but it does
not make the failed run a pass. No limit was changed.

## The faults that were known at a64efa2

Their original programs were run against 526ad07.

| fault | then | now |
|---|---|---|
| A certificate from validators with no stake | given | refused |
| An epoch announced over an early block, for 15 and for 16 | all abort; or 409 and bans | no abort, the rightful proposer publishes, and no offence |
| Seeds dripped for past slots, for 12 minutes | 13 publishes in a row failed | 88 of 88 dispersed |
| One node of four behind the chain | 3 of 12 blocks missing | none; p99 144 ms, and 98 ms with that node down |
| Abandoned gets, idle connections, uploads with no body | 404 for held blocks; 3 GB | 200, or 429 beyond the limit; 2 MB |
| Path questions, with 16 MB blocks | 6.7 s; 3.3 B | 1.54 s and 1.26 B; 1.50 s and 1.23 B without them |
| A proposer dies after its header (simulated) | 398 links; 2.17 s | 100 links at the median, 194 at most; p99 1.54 s |
| Collected reset tokens | links cut | the program did not finish in 15 minutes. In a short probe, no token was the same for two source ports |
| A proposer that is learned 10 ms late | 620 ms | 49 ms, and 46 ms if it is known |
| Slots that go up in threes | 255 ms more | 20 ms at most, as in twos |

No command, flag, route or metric of a64efa2 has gone, nor any field in the answers for status, publishing,
custody, headers and chunks. The archive's files have, with disk format 3. One change breaks Rust
programs: `Validator::up_mbps` and `down_mbps` are now options. The attacker's program needed two new fields of the wire.

## Repeated after links were measured

At `c8c7883`, on a quiet machine, 34 of the 35 checks held and **7b was broken once**. Eleven nodes of twelve lost their disks and started together. Each
makes only a few handshakes a second at first, so after 3 s the proposer had heard only from peers that had forgotten everything too. It took their word, and
signed a second root. The documents allowed that, and the old core had always been quick enough to hide it. Now, while no peer knows of any block,
each answer starts the wait again. With that, and the same seed, all 35 checks held.

## What this does not show

- A power cut. A killed process keeps its unsynced writes; the simulator tests the rest.
- More than 32 nodes, or links with caps, delay and loss. `swell testnet` does that.
- Signers that lie, and poison between peers. The scenarios in `scenarios/attacks` have them, in the lab.
- A read that fails. Custody keeps its files open, so a node with no descriptors still answered 200, and never 503.

[Checking the checks](checking-the-checks.md#the-changes-since-then) has the review of changed tests.
