# Blobs: how items and recipes travel

**Decision.** A batch of items, or a recipe, is a *blob*: coded, signed and sent through the lanes as a block is, with no verdict and no custody.
Only a little more than most receivers need is pushed, and one that needs more says so. Items leave only when the proposer's cap can afford to lose them.
[The specification](../docs/protocol.md#11-blobs) has the rules, and [another entry](recipes.md) what is inside a blob. Figures are simulated p99s in seconds,
mostly of one seed and a few blocks: they settled differences of hundreds of milliseconds, and nothing finer.

## The problem

The [prototype](../bench/experiments/recipes/README.md) showed what a recipe saves, but it carried none. It ran blobs apart from blocks, as ordinary blocks, and had no attackers.
Three things were left.

- Sent as ordinary blocks, blobs were downloaded 1.65 times, and the limit is 1.5 for blobs and block together.
- Blobs and block came to 2.6 to 2.8 times the block at the proposer, whose cap is 2.4.
- A node with an empty cache must not need a mode of its own, because that mode would be the one that nobody tests.

## One kind of transfer

We first [parted a transfer from what only a block has](../ARCHITECTURE.md#the-live-path). A blob is then a transfer without the record on disk, and seeding, relaying, loss recovery and
grants serve it unchanged. The swarm never looks inside one. It has its own signature domain and its own name, so it cannot be taken for a block, or make one invalid.

A blob is never fetched by name. If its lanes fail it, the block's own chunks take its place, and those have every defence. So lookups, custody and catching up learnt nothing of blobs.

## Limits, and More

A plain block is pushed until its receiver says Stop, and by then a fast link has taken a round trip's worth too much. Beside 16 MB that is little. It is more than a whole
blob, or than all the parity that a recipe leaves.

So the proposer seeds up to a *limit*, and each provider relays its lane's share of it. A receiver for which that is too little says More, and is then served as for a plain block.
If a quarter of the proposer's random sample say More, it seeds everything. That one message covers an empty cache, a false recipe, a lost blob, a dead provider and a network that lacks what the proposer
took to be known. With `ahead`, a validator downloads 1.22 times the block, and the proposer sends 1.32.

**A fixed margin was too thin for a storm.** With 5% lost on each hop, nearly every blob fell short, waited, and was then relayed whole after More. It was confirmed late, so the next could not leave, and more was left for the recipe.
The margin now grows by three times the loss that the node usually sees. Waiting longer before More did not help.

| `ahead-storm-64`, 3 seeds of 3 blocks | mean of the blocks' p99 | download | proposer | download when calm |
|---|--:|--:|--:|--:|
| a margin of 0.08 | 0.59 | 1.50 to 1.62 | 2.03 | 1.25 |
| the same, and More after 400 ms, not 150 | 0.61 | 1.54 to 1.63 | 2.02 | |
| 0.16 | 0.40 | 1.30 to 1.49 | 1.95 | 1.32 |
| 0.2 | 0.37 | 1.33 | 1.59 | |
| **0.08 and three times the loss** | **0.37** | 1.35 | 1.60 | 1.25 |

At 10% loss that takes it from 0.72 to 0.41 (one seed). Holding back small blobs while another is on its way, as Nagle's algorithm does, changed nothing.

A recipe with no parity stands for its block, and at first had no limit. On links of 2 Gbps nearly all its n chunks came before Stop, so a block that compressed to half was downloaded 1.0 to 1.09 times (real).
Its relays are now limited to about 1.6 times k, and its seeds are not. That left a storm and a third attacking as they were (3 seeds each).

## The cap

The cap is 2.4 times the block and the items that it leaves unused, so each byte of an item earns 2.4 whatever the block turns out to be. But most of that must be kept,
to send the byte again if nobody has it. Fifteen validators drawn by lot are asked to say when they have a blob, and when most do, what was kept is released.

| who decides when a blob goes | a byte may spend at once, and once confirmed | honest network | a third attack |
|---|---|--:|---|
| the driver, every 250 ms; the protocol holds it back | 1.2, 0.9 | 0.35 | every block lost |
| the protocol, which asks for what it can afford | 0.7, 1.4 | 0.35 | every block lost |
| **the same** | **0.35, 1.75** | 0.32 (250 validators) | see below |

**Wrong guess:** that the safest route's 1.65 is what must be kept back. That is the cost of a large block's chunks. With proofs, headers and the resends that liars provoke it came to over 2, and a proposer that had
spent 0.7 on blobs which nobody kept could not finish. Keeping back 2.05 costs an honest network nothing, since a blob is confirmed in under half a second and pays for the next.

**We kept it back twice.** A blob also had 2.05 set aside from what it may spend, although the allowance stops it anyway. It now has its usual 1.25, and one that costs more waits for later
items to pay. Blobs are then 64% larger from the start. With 100 validators on scaled links, the worst of 12 blocks in a storm went from 0.90 to 0.44, and the mean of 8 under attack from 1.91 to 1.48.

**Pushing lost too.** While the driver cut the blobs, the protocol could only delay them. Blobs that waited for the budget were stale when they left, and a backlog stayed in small pieces. Now
the items wait in the driver, and the protocol asks for a blob of the length that it can pay for. A backlog makes larger blobs, and what never left goes into the recipe like any other bytes.

Small blobs are poor: each chunk needs a proof, and a lane has too few chunks to show who withholds. So items wait until they have 256 kB, or 64 kB in the last second. That stranded the
last few items of a chain that had stopped adding, which three tests on real nodes caught, so whatever is left goes after a pause.

## Under attack

We expected sending ahead to be the best defence that Swell has, since blobs have seconds in which to be repaired. At first it was the worst: blocks that took 2.3 s plainly took 6.5.

A blob of 64 kB has four chunks in each lane, which is too few to show who withholds. So until blocks have shown the liars up, blobs are confirmed after three seconds or never, and the budget lets
a tenth of the items go. The proposer then made a recipe that saved a tenth of the bytes. That is a blob too. It cost half a block of the allowance, it failed as the others had, and too little was left for the block.

| `ahead-attack`, 120 validators, 3 or 4 seeds of 4 blocks; plain blocks take 1.9 to 2.5 | worst block | `ahead-storm`, worst block |
|---|--:|--:|
| always send the recipe | over 6, in 2 seeds of 3 | |
| seed a late blob in full after 0.4 s (without the flood of subscriptions) | 3.6; but 0.3 and 0.4 in two fourth blocks | |
| no recipe while more is unconfirmed and late than was confirmed | over 6 | |
| the same, and a blob that is confirmed late counts against the slot for good | 2.51 | 1.78 |
| **no recipe, and one small blob at a time, while the last blob whose fate is known was late** | 2.49 | 0.78, with the fixed margin |

The fourth row fails when validators die just as the items begin. The first blobs are then late, although the network has healed long before the block.

**That rule could lose the block.** A second reader asked what happens if the liars behave until a second before it. The last blob is then late, so the recipe was dropped, but the confirmed items had already spent half
of the cap. In `attacks/late-on-items` the block took 8.3 s and custody was late. The lab's attackers had always lied from the start.

| the block goes without its recipe | liars begin late: worst of 6 blocks | `ahead-attack`, 250 validators: worst of 4 to 6 |
|---|--:|--:|
| if the last blob was late | 8.28 | 2.25 |
| never | 2.50 | 2.96, and 3.17 before blobs were larger |
| if the last was late and the cap affords it | | 3.28 |
| **if any was late, under half is confirmed and the cap affords it** | 1.50 | 2.38; 2.70 of 8 more |

Other parts changed between these rows. "Never" looked fine at 100 validators, and was on the main branch for half an hour. A recipe for four fifths of a block is two transfers, one after the other, on an allowance that blobs have drawn on.

**Why a third still defeat it.** Only a sixth of the items may be in doubt, or a quarter with the larger blobs, so what goes ahead grows with each confirmation. An honest network confirms in 0.4 s, and has time for a dozen. Under
attack a blob takes 0.8 to 1.1 s, since its lanes must move first, and it costs all that it earns. Five confirmations carry half of the block, which then takes 1.5 to 2.4 s. In later slots
leeches keep the uplinks full with the last block, which goes before items. The first blob then takes 1.5 to 2.4 s, a tenth gets through, and the block goes plainly, in 2.1 to 2.7 s. The aim of 1.0 s needs
three quarters. Against a third that only withhold, blocks take 1.3 to 2.0 s.

| also tried, on 100 validators, 4 to 6 blocks each | mean without, and with |
|---|---|
| a dry blob is asked of the members that did deliver, a missing lane each | 2.12, 2.23; withholding only: 1.72, 1.61 |
| the same, and a provider that sent nothing of it is avoided | 2.35, 2.16; withholding only: 1.51, 1.67 |
| blobs in flight become live with their block | 2.12, 2.20; at 250 validators 2.36, 2.22 |
| all of those are given up instead (250 validators) | 2.36, 2.22; in another build 2.17, 2.39 |

A block varies by 0.3 s, so none of these showed a gain, and none was kept.

## Empty caches

A node that lacks everything gets the recipe, and then nearly the whole block. Literals make the recipe long, and so help everybody else at that node's cost.

| with `known`, 250 validators; a plain block takes 1.64 | everybody has the items | a tenth have none | nobody has any |
|---|--:|--:|--:|
| such a node may get 1.1 to 1.18 times the plain block's bytes | 0.786 | 1.90 to 2.0 | 1.90 to 2.0 |
| **1.07** | 0.816 | 1.66 | 1.76 |

The target allows 0.3 s, and More costs a round trip of it. We paid the 30 ms.

A validator that missed every blob of `ahead` learns so from the recipe, at 0.3 s, and then needs the whole block. On 100 Mbps it is 0.03 to 0.37 s later than with a plain block, and over the target of 0.3 s in two blocks of
twelve (64 validators, 16 MB; with an eighth of the block and the rates, 0.28 at most). Its providers have the block no sooner, so asking earlier could save only the trip of its More. It would need a flag in the recipe's header, and we did not build it.

**A pause is not an end.** A proposer serves askers once its seeds have stopped, and seeds at their limit looked stopped. The search found a leech that spent a small block's whole allowance in that pause. When the others then said
More, nothing was left, and the block took 5.4 s. Askers now wait until the block has spread, and it takes 0.8 s.

## A node that alone has the block

A proposer can give its items, or its recipe, to one honest node, and send nothing else. All others then ask that node for the same chunks. So a node that got its block from a draft *rations* what it sends by name, until
most of its providers have the block too. Each contact gets its own part of its own lane, and relays it, so each chunk leaves once, as from a proposer.

At first only what it sent by name after its verdict was rationed, and its total was far more. Three things had been left out.

- Every subscriber said More, and was sent the whole lane. That now comes from the ration's reserve. With a reserve of k/4, a network in which half of the caches are empty took up to 1.88 s, and with k/3 1.74.
- While its parity trickled in, it alone had those chunks, and everybody asked it for them: up to twice the block before the ration began. Those who had asked by then were never offered a part, and waited 5 s.
  The ration now begins with the draft, if most providers have sent nothing. A recipe that came so is rationed too.
- Nothing added it all up. Once it has dealt 40% of the chunks, it takes a proposer's allowance, less all that it has sent for the block.

In the crooked slots of `attacks/blobs-for-a-few`, with the first of these and a looser cap, it sent 1.6 to 5.5 times the block for that root. With all three, its pieces of every kind come to 1.6 to 2.34, and all have the block after 4.5 s at most (12 runs).

**A strict cap lost.** If the recipe and its parity are most of the block, relaying them, as any node must, leaves too little to seed it. The block then waited until the cap ended, 6 s later, and met the next
one, which took 1.06 s where it takes 0.44. So the first 1.2 k pieces of parts always go, and the cap can be passed by that.

Such a block flows for over 4 s, and the next proposer's items used to wait for all of that. They now wait 2 s at most. The honest blocks of that scenario went from 0.73 s to 0.35 (3 seeds, with the larger blobs).

**Wrong guess:** that a ration is harmless where the block has spread, because it ends in a round trip. It dropped the requests that it refused, so a lane that moved to an honest node got an eighth of the block and then silence. And it got
the block's own chunks first, which mend no draft. Requests now wait for the ration's end, and parity goes first. Among 20 validators of whom a fifth withhold, the worst of 36 blocks went from 3.19 s to 1.22.

## On separate machines

Real, at `7129259`, on the [same 32 machines](the-first-hop.md#on-separate-machines) with steady caps: `bench/machines.py run --ahead`, one run of 14 blocks of 16 MB. The p50 was 0.23 s, the p99 **0.36**, and the slowest pair 0.44.
A validator received 1.25 times the block on average, and a proposer sent 2.01 times at most.

## Items that are too few to pay

The cap's time begins with the first item, and upkeep goes on all the while. For a block of 100 kB whose items began 6 s earlier, that alone broke promise 4: in 3 runs of 4 among 600 validators,
and among 12 if three were leeches. Taking it off the block's allowance cannot help, since the allowance is smaller than the excess. Nor did we want to shorten the checker's window to fit.
At first, overhead that the items did not pay for went at a quarter of the rate. That kept the promise in those runs, but not if peers flooded the node for long enough, and it took three rules.

Now there is one. Whatever the items have not earned is a debt, and the overhead's rate falls by the debt over the window's length. So the debt approaches the window's own overhead and never reaches it, and the
window has that much less. [The bound](../docs/guarantees.md#why-the-bound-holds) follows for any flood and any wait. The seeder is also told what is left; it had been risking a margin that blobs had spent.

The search found one more overrun (seed 5003127), which no accounting can mend. Peers' probes had left 290 kB in the router before the first item, and the checker counts bytes as they leave it.
Charged to a block of 103 kB, that would have lost the block. Such probes now add up to the uplink at most.
