# Clocks that leap

## The problem

[On separate machines](faults-on-machines.md), two nodes whose clocks leapt an hour deleted all their
custody at once. They fetched it again, because the others' clocks were right. With one bad time source
for most validators, 100 blocks that had been acknowledged would have been gone. A leap past an epoch
that had yet to begin also ended the current one for good.

The difficulty is that a node which boots with a clock an hour ahead sees just what it would after an
hour's absence, and then it should let go of its old blocks at once.

## Options

| option | |
|---|---|
| refuse a leap | it is right after a suspend, or when a clock is first set |
| delete once a signed header of the new slot is seen | proposers whose clocks leapt too sign such headers, in the very case that matters; so can one liar |
| delete once peers agree on the slot | the same, and a network that restarts together has nobody to ask |
| write the slot to disk, and advance it by the monotonic clock | a sync in every slot, and time spent down is never made up |
| delete only after 104 later blocks | safe, but an idle chain would list its blocks for ever |
| **hide by the wall clock, and delete by a witness** | chosen |

Only deleting cannot be undone, so only deleting waits. To clients and peers a slot expires exactly when
it did before, and a clock that goes back brings it back, from the node's own disk and memory.

A slot is deleted when the clock has been past it for 103 slots' time by the monotonic clock. With a right
clock that is the moment at which it expires, also after a pause. A younger process cannot tell, and keeps
the last 104 slots that have a block: no more disk than ever, however often it restarts. A node that was
really away learns those 104 headers as it catches up, and deletes in the next slot; where slots were
skipped, some hidden blocks stay until it has 104, or is old enough. Nothing new is written, and nothing is
asked of peers. Slots that a chain tells are trusted as before.

## What else a false future broke

- **The signing guard** lists 48 reservations, and refused everything below those that it had dropped.
  After 48 turns in a false future, that floor rose above the present, and locked the node out until the
  future came. Dropped reservations now become up to 8 spans, so the gap stays open.
- **A segment** that began with a block of the false future took every later block, up to 256 MiB, and
  would have kept them until that slot was over. A new one now starts.
- **An epoch that comes back** had dropped its subscribers without a word. The node now closes its links,
  and they start afresh. It matters little: the next block's p99 was 0.85 s, and 0.93 s without (simulated).

## Results

`scenarios/faults/clock-leap.toml`: 18 of 24 clocks leap an hour for 20 s, past an epoch, and six of those
machines lose power and boot meanwhile. The simulator had ignored a clock that went back, and now follows
it as the node does.

| real processes, `swell testnet` | before | after |
|---|---|---|
| reads of acknowledged chunks that failed | 432 of 680 | 0 of 848 |
| pairs that were late or never delivered | 46 of 134 | 0 of 134 |

The tests in `crates/lab/tests/sim/clocks.rs` leap every clock, so that no peer can help. They, the test
with real nodes, and those of the guard and the segment all fail with the fix taken out; the one that
deleting is still prompt passes either way, as it should.

## What is still so

- While its clock is ahead, a node serves no old custody and takes no live block.
- A clock that stays wrong for 100 slots is believed.
- In a process's first 100 slots, each false slot that has a signed header counts as one that has passed.
  Liars can sign for all their turns in the false window, and so take about a third off custody's term
  at a node that has both just started and leapt.
- After a suspend or a lasting correction, the disk holds up to twice its custody for 104 slots.
- Blocks signed in a false future stay on disk until then, and their proposers lose those turns.
