# Attackers that collude

## The problem

The first version passed 118,715 seeds, and its documents claimed 2.8 s against a third of liars. A
review then lost a certified block for good, and stopped delivery with two keys. The lab had missed this
because each of its liars told one lie, alone, to whichever peers its honest swarm happened to choose.
None of them asked for a role. Nearly every new attack begins by asking for one: it dials the proposer
and becomes an entry and a witness, or it subscribes to everybody and sends most of the acknowledgements.

## What we chose

**A strategy is data.** It is a list of tactics, and a tactic is one small behaviour with its victims and
its times ([docs/scenarios.md](../docs/scenarios.md#tactics)). The alternative was one named behaviour for
each known attack. That is shorter to write in a scenario, but a search could then find only the attacks that
we had already named. One behaviour, `lie`, covers the numbers on the wire, and the older `false-load` is
now short for three such lies.

**Attackers share no memory.** The review's prototype kept what they knew in a global table. That makes a
simulation depend on the order of its threads, and cannot work between processes. Ours take what is fixed
from the plan, and send the rest over their own links. This is a little weaker, since news takes a link's
delay, but every attack of the review still works. The one shortcut is `give`, which takes a block's bytes
from the plan.

**The older liars did not change.** Of the ten scenarios in `scenarios/faults/` that we compared, nine gave
the same history before and after, record for record. `flood` differs, because its liars now dial the next
two proposers in another order (p99 1.11 s before and 1.15 s after, simulated).

## What each attack did to the first version

All figures are simulated, with one seed: `swell sim scenarios/attacks/NAME.toml --blocks N`, on the protocol
as it was at 97113d6. The network has 250 validators and blocks of 2 MB unless the table says otherwise, and
its p99 is about 1.55 s with no attack. "Never" means not before the run ended.

| scenario | N | p99 | pairs never delivered | also |
|---|--:|--:|--:|---|
| `false-certificate` | 1 | never | 166 of 166 | a valid certificate after 2.54 s; P2d broken |
| `one-honest-signer` | 1 | 10.3 s | 0 | |
| `dripped-seeds` (8 validators) | 20 | 0.25 s | 0 | the first 12 blocks had no custody at all, and their publish calls failed |
| `false-acks` | 3 | 7.4 s | 0 | two attackers |
| `false-acks-stop` | 6 | 3.4 s | 0 | the three blocks after they stop take 3.44, 1.73 and 1.63 s |
| `captured-seeds` | 2 | 16.5 s | 0 | |
| `subscribe-and-withhold` | 2 | never | 110 of 332 | |
| `false-congestion` | 4 | 3.0 s | 0 | |
| `header-flood` (100 validators) | 106 | 6.7 s | 0 | the three large blocks take 6.8, 7.1 and 2.8 s |
| `block-ahead-of-its-turn` | 6 | 6.7 s | 1 of 741 | 4.6 s with a block ahead, and 6.9 s with one behind as well |
| `dead-proposer-dial-storm` (400 validators) | 4 | 2.1 s | 0 | 398 links a node, against 76 with no death |
| `core-takeover` (1,000 validators; at 69106b4) | 1 | never | 666 of 666 | |
| `timed-equivocation` | 12 | 2.1 s | 0 | 200 links a node; no promise broken |
| `lost-seeds` | 3 | never | 166 of 498 | |
| `false-complaints` | 3 | 1.8 s | 0 | no promise broken |
| `tiny-grants` | 3 | 1.8 s | 0 | no promise broken |
| `sleeping-providers` | 6 | 8.3 s | 0 | 1.57 s until they wake |
| `empty-promises` | 3 | never | 12 of 498 | |
| `old-block-flood` | 6 | 1.6 s | 0 | no promise broken |
| `control-flood` | 3 | 2.1 s | 0 | no promise broken |
| `lane-eclipse` | 3 | never | 168 of 498 | they lie to the members of one lane only |
| `../attack-tenth` | 2 | never | 226 of 448 | |
| `../attack-third` | 2 | never | 332 of 332 | |

Two have no figure. We did not run `tidewater-attack`, which is `attack-third` at full size. And the first
version spends so much CPU on `missing-roots-pile-up` that a copy with only 160 validators was still about
half-way after nine minutes, when we stopped it. With no deaths, all 400 validators take under two minutes.

Real processes agree with the simulator. We ran two scenarios at f2b7ac4 with 24 validators and three blocks
of 1 MB, on a busy machine. With the two attackers of `false-acks`, p99 was 2.61 s under `swell testnet` and
2.82 s simulated. With the mix of `attack-third`, 30 and 15 of 45 pairs were never delivered.

The mixes in `attack-tenth` and `attack-third` were put together by hand. [A search](searching-for-attacks.md) came later.

## What we got wrong

- **Our first dripper did nothing.** Its victims passed its header back to it, its own honest swarm then
  announced the block under another alias, and a peer keeps only the latest alias. The scenario passed, and
  looked like good news. An attacker with tactics now keeps its alias. An attack must be seen to break the old
  code before its passing means anything.
- **Our second dripper delivered its blocks.** Each victim had fewer than k chunks, but they pooled them.
- **Small networks hide the capture of seeds.** `false-certificate` with 64 validators and 1 MB delivered
  everything in three seeds of three. With 100 validators and 0.5 MB it lost the block in all three.
