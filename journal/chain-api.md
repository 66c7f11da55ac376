# What a real chain needed

We wrote [a chain](../examples/chain) on Simplex against the handle as it stood, and changed the
validator set under load for the first time. The handle needed little. The protocol needed more,
because it had only ever met blocks 6 s apart and one set of validators.

## What was awkward, and what changed

| writing the chain, we | now |
|---|---|
| had to loop over `get` to make "missing" a pending vote, and a long timeout kept fetching after the round was dropped | `verdict(root)` waits without end, and renews a 2 s request |
| had to poll `status` before the first publish, which fails while a node catches up | `ready()` |
| had to give every validator set again after a restart | sets are synced to disk. A schedule was any trait object, which cannot be saved, so it became `Turns`: two kinds that can be, and `Computed` |
| could give the same set with another seed and be told that all was well | that is refused |
| could not use the lab's links without its whole harness | `Wiring` |

We considered letting `publish` and `verdict` advance the slot by themselves, and did not: a slot
cannot be taken back, so the chain should say so in as many words. Two things remain awkward.
Retention counts slots, so short rounds shorten it. And a block must name its own round, because a
root does not.

## Rounds that never pause

Simplex begins a view as the last one ends. Real: 16 processes on emulated links of 40 to 200 Mbps
with world-wide delays and 3 MB blocks, on a machine that other work kept overloaded. Views took about
0.85 s. A 40 Mbps validator was killed, missed six blocks, and was restarted. One or two runs of each:

| | the restarted validator |
|---|---|
| as it was | never caught up: after 90 s the others had 101 blocks and it had 3. Old blocks waited for a pause |
| old blocks may flow once live ones have for 5 s | worse in a new way. Its downlink was shared among up to 20 unfinished blocks, and it lost the live ones too. One run recovered, when the chain happened to stall; one did not |
| and an overtaken block becomes old, and old ones come one at a time | kept up with the live blocks for 30 s, then slipped, and did not close the gap in 40 s: its link was full |
| and at least 1 s between proposals, on 60 to 240 Mbps | caught up in 16 s, and led a block meanwhile |

The last row changes the example, not Swell, and we first hoped to avoid it. But the chain itself
took 29 of that validator's 40 Mbps, and another 5 to 15 went on surplus: chunks already on their way
when it said that it had enough. With rounds this short a round trip is a large part of a block, and
only a pause hides that. No order of fetching makes room on a full link, so
[the guide](../docs/embedding.md) tells a chain to leave some. Less surplus would help, and is open.

Simulated, `swell sim scenarios/faults/short-rounds.toml`: before, four missed blocks waited 17 to
29 s, which breaks P2c; after, none waits 12 s. The live blocks' p99 went from 0.528 to 0.540 s. In the
41 other fault scenarios p99 moved by 0.03 s at most. A pause counts four times its length, so that
6 s slots never reach this state, and a gap between two rounds does not end it.

As shipped, `cargo run --release --manifest-path examples/chain/Cargo.toml` finalises a block a
second. Three runs of the test build, each confined to two cores, took 31 to 35 s. In each crooked
view, 11 to 14 validators found the block invalid before the view was given up.

## Changing the set

The protocol builds the next epoch's lanes beside the present ones, and that worked the first time.
What was wrong lay around it:

- **Validators outside the set fetched every block**, having heard its header from a peer. With 8
  outside and 40 inside, that added 0.2 of a block to the mean upload (simulated). Now they fetch only
  what a client asks for.
- **A node that was told late would have banned its honest peers**, since the new set's headers fail
  against the old schedule. Peers already name their epochs in their reports of load, so a node that
  hears of a later one now withholds blame. A liar can use this to send bad headers unbanned, but only
  within its budget of messages, and they go no further.
- **A block that only former validators knew of was never found**, since they keep no links. The
  search for a header now dials into every retained epoch.
- **A validator's next address was dialled before it had moved.** Now dials take both in turn.

`swell testnet scenarios/faults/epoch-change.toml` replaces 8 of 40, with 2 MB blocks and a floor of
1.28 s. Real, on a saturated host: p99 1.704 s, none of 265 pairs late, and the new set's first block,
from a newcomer, everywhere in 1.62 s.

How much notice is needed? Simulated: that scenario's links, four blocks, a fifth replaced at the third,
which a newcomer proposes.

| validators | `notice_s` | the new set's first block, p99 | late pairs in the run |
|---|---|---|---|
| 1,000 | 12 | 1.564 s | 0 of 3,996 |
| 300 | 12 | 1.558 s | 0 of 1,196 |
| 300 | 6 | 1.550 s | 0 |
| 300 | 2 | 1.564 s | 0 |
| 300 | 0 | 2.108 s | 4 |

Changes of stake and of address are tested on real nodes through the handle, but not under load: the
scenario language has only joining and leaving.
