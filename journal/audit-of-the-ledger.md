# An audit of the ledger and signing

Custody, signing, the wire and the disk format had just been rebuilt. A model that had written none of that tested them on real processes for
70 minutes. It read the code to aim, recorded what clients sent and got back, and changed no product code.

It had five cores of a machine whose load was between 90 and 800, and whose host took a third of the CPU when we looked. Every process sometimes
stood still for 20 to 45 s. That spoils all results about time, but it is a harsh test of the rest. Disks were in memory.

The *first build* is the rebuilt code as it stood. The *second build* has the mends below.

## What scripts of operators' procedures found

The random histories found none of these as a loss or a second signature. Their twins share every partition, and their links are not slow enough.

| case | on the first build | cause | on the second |
|---|---|---|---|
| An emptied node refills over a slow link, or from slow holders | ready without 49 to 136 of 380 pins, and without 3 of 239 certified blocks. `02005d91` passes with the pins | 128 fetches ran at once, and those that waited for the others were given up after 12 s | holds |
| A host that has stood by takes over again | ready without its key's pins, and the next wipe lost 10 of 10. On standby it called a certified block *missing* | custody never heard of the standby | holds |
| A set ends at `last_slot`, and the next is late | all nodes deleted retained blocks | only answers stopped at the last slot, and deletion did not | holds |
| A directory is deleted under a running node | `/readyz` said yes for up to a second, so a script went on and lost 8 of 10 supplies. `02005d91` lost 10 | readiness did not look at the files | holds |
| The active twin loses its network | 10 slots signed twice | only the spare had a lease | holds |
| The peers and a stopped twin start together | a slot signed twice | the active twin's evidence outlasted all its links | held, but [not in the second audit](#the-second-audit) |
| A frozen host resumes after its replacement has died | not run | it has never met its twin, so it does not ask its keepers again | **10 of 10 supplies lost** |
| A process on standby confirms a supply | 200, and no peer could get the block | it has no link to send the record on | **lost at the second wipe** |

The last two came from attacking the neighbours of the first mends. We had first put the last one down as harmless. Then a stall swapped the twins'
roles in another script, which lost 9 of 10 supplies. The audit ended before their mend could be checked.

One drain never ended. Seven nodes with 395 sole copies each were drained and wiped in turn, and the last still had 26 roots after 100 s, since its peers' rooms were full. Nothing was lost.

Among 132 validators, one of 18 replaced disks was ready without five pins whose holder was up. Its status named them, and they came later. The nodes were starved of CPU, and we [traced it later](ledger-and-repair.md#a-supply-waits-for-its-record).

## What held

- Upgrades of five directories that `02005d91` had written, with 12 kills during each start, and then two rolls. We ran that with the clock and `/readyz`, and with told slots and drains.
- A change to an all-new set, with and without `last_slot`, after which the leavers were drained and destroyed, and the new set was rolled twice.
- A wiped node that was given only the current set, all sets, or all in reverse order.
- Wipes, drains, restored snapshots and starts before the network, under load, among seven validators with three behind NAT and an MTU of 1,280.
- 200 supplies just before a wipe: while proposing, after the peers had restarted, and with a kill. A node that is wiped before it has any link again does forget them, as the guarantees say.
- Twins through paused and restarted peers, loss and NAT, and on the second build through cuts of one twin in either direction. One of those runs had no signer for 40 s during a stall.

## Random histories

All were fresh and `--strict`, with rolls, backups, replays, NAT, drains, twins and upgrades among them.

| outcome | first build | second build |
|---|--:|--:|
| passed | 105 | 64 |
| failed only by time | 16 | 19 |
| a draining follower listed nothing, or its drain did not end | 11 | 0 |
| `/custody` named no slot, or a second `custody` event promised too long a term | 5 | 1 |
| a supply ended early, after most of the stake had replayed below the true height | 2 | 6 |
| a node with no peers left did not empty its disk | 2 | 0 |
| a set's only validator lost its disk, and signed a slot again | 1 | 0 |

The event that remained comes after a directory is swapped under a running node, when a lost pin is saved again with its old slot.

The early supplies follow from the rule for a pin's slot. The histories' chain goes on while two thirds of the stake are behind, which a real one cannot.
We left the checker as it is, and added the assumption to the guarantees.

We played 15 of the first build's 16 timed failures again. Eight passed. Five were the harness upgrading one node at a time, and passed once it was mended.
Two failed again: a replaying node was given over 16 future sets, which is a stated limit, and a follower got nothing for 20 s from a sole upstream that kept proposing.
The second build's 19 were not played again.

## The other suites

- **Soaks.** The first build had 12 validators by the clock, 86 faults and 40,633 answers. The second had 7 with told slots, 74 faults and 17,502 answers. The only broken check was that 15 and 3 gets were late.
- **Signing histories.** None of 18 signed twice. One lost its last turn, and two signed under 40% of their slots during the faults.
- **Trials of single promises.** 38 of 47 ran, the later ones on the second build, and 31 held. Four were late. Two of those were run again, and were late again.
  Three had a 503 or a refused turn where the trial expects none; the same two checks fail at `1192605`. We traced only the 503 of a failing disk, which is documented.

## The tests that had changed

We read the changes since `02005d91` to the lab's checker, the histories, the scenarios, and the integration tests of the store, the simulator, the node and the program.

- Two checks had been weakened, and are back. One is that stale pages in an old guard free no slot; its code had stayed. The other is that nothing is deleted early after an absence or a pause.
- Three went with a behaviour that was given up. A jump's age no longer outlasts a restart, a told slot is no longer synced, and a guard of `702784d` needs free space once, to grow.
- The other deletions were of downgrades, mixed releases and stand-ins.
- CI's histories had no roll, so they never checked that a ready node has its custody. Two with rolls, drains and twins now do.
- The histories demanded that a follower's drain end while the chain stood still, though its pins can only expire. That demand is gone, for a follower with a pin only.

## Not exercised

Liars, power cuts, real disks, delay on links, more than 132 validators, twins in a large set, MTUs under 1,280, and anything that came after the second build, such as several proposers in a slot.
Unit tests inside the crates were not compared with their predecessors.

## The second audit

Streams, several proposers, aggregates, the threaded data path and back-pressure came next. A model that had written none of them tested them for 40 minutes, on nine cores of the same overloaded machine.
It had three builds: the first with streams, the second also with aggregates, and the last with back-pressure and the two mends below. Later commits, such as slices by quota, were not audited.

### What it found

| case | what happened | cause | on the last build |
|---|---|---|---|
| A chain supplies a pin again while its emptied node reads its keepers' lists | ready without 155 to 228 of 390 pins, which it never sought | a keeper paged by a snapshot of its list, but sent each record's present slot. The owner went on after the highest, and so skipped the rest | holds, 4 runs of 4 |
| A lone validator loses one page, or 64 kB | blocks of 500 bytes to 100 kB lost. `02005d91` keeps them | one lane kept a fifth of the parity, which is 6 chunks of a small block | holds |
| The peers and a stopped twin start together | up to four slots signed twice, in 3 runs of 4 | a process has a lease only once it has met its twin. The script's one pass in the first audit was probably luck | not mended, and not run again |
| A node is stopped and wiped the moment it has confirmed 200 supplies | ready without 37, which the next wipe lost. That was 1 run of 5 on the last build, and none of 4 with a second's wait | not traced. A burst's records wait for the link's budget, and a stop does not wait for them | open, and within the assumption that a keeper has had the record |
| One proposer publishes 8 MB a second on 20 Mbps | no refusal and a backlog of 0, though the blocks needed 79 s more | not traced | open |
| A restored node, among seven that all propose | ready without 14 certified blocks, once. None was lost | probably the rule that a kept disk stops waiting after 10 s, which only the protocol's page stated | now in the guarantees |

The first showed in one history of 20, and in one of six replays of its plan. The missing pins were the top third by root, so we suspected a limit of 256, a starved link, and records with no slot.
Six scripts for those guesses all passed. The keepers' files had every record. What gave it away was that the few pins with no slot were missing *below* some root and present above it, which a cursor that jumps explains.

### What held

- **The first audit's scripts,** but for the twins and the burst of supplies above. That includes the two losses whose mends it could not check. One that only fills a drain's room was not run, and seven were repeated on the last build.
- **Streams** that were empty, of the largest length, too long, left open, hung up on, or outlived their slot. A proposer that was killed, stopped, drained or lost its directory in the middle. 250 stalled readers.
  A twin that finished its stream after its spare had signed the slot was refused, and its early reader was told `contradicted`.
- **Old slots** could be read, listed and certified at a wiped validator and at a new follower. After the retention they were *expired*, and the disks were empty.
- **Several proposers:** 1,200 empty blocks through a restart and a roll; an equivocator with both roots certified; 32 tries to sign a slot again after wipes and restores.
- **An upgrade** of keys, roster and disks from `02005d91`, then epochs with BLS keys and 3, all and 1 proposers, and then a roll.
- **Aggregates:** every flipped bit, cut, other bitmap, and signature of another slot or proposer was refused.
- **Overload** at three times the links' rate, with a kill, a wipe and a pause. Every block arrived, and no refused one was signed.
- **Six soaks** of 2 to 8 validators and a follower, with streams, readers and certificates under random faults. The restored node above was the only broken check.
- **20 histories** with streams. Six broke one check because the harness streamed a block that it had already published, which is mended.

On the first build, one run of the burst of supplies got no block for 10 roots in a get that we had cut to 3 s. The wiped node had them all, so that was probably lateness.

Two scripts about time still failed on the first build, and were not run again: a follower of the proposer alone waits 6 s, and 48 small blocks at once take seconds.

### The tests that had changed

- One test of the scheduler had been deleted with no successor, and is back. Three went with the order "newest first", and one has another workload since the behaviour changed.
- `histories/proposers.py` asked for a second signature only once the slot was over, and never looked at a wiped node's custody. Both are mended. We stopped its one full run for want of CPU.
- The costliest custody scenario, `liars-150`, has left CI.
- The other changes were as strict as before.

### Not exercised

Liars, power cuts, real disks, delay on links, more than eight validators, a whole retention of many proposers, and links fast enough to need the data path's threads.
