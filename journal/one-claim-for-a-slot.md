# One claim for a slot

## The problem

A test of promise 6 on real processes found five ways to sign a slot twice under ordinary faults: S42 to S46 in [the bugs](bugs). They share a cause.
A grant is a lease with no last slot, so a voter could only guess what a holder had signed while it was cut off. The guess failed if the holder's slots were ahead, if a large set's links had changed, if both guard files were lost, or if etcd was restored.

## The rule

A process signs a slot only after most of its key's fixed voters have synced its claim to it, and a voter gives a slot to one process. [The protocol](../docs/protocol.md#claims) has the details.
The grants stay. A voter of release 0.2.0 takes no claims, and a host of that release makes none, so `Confirm`, the anchors and the 22 s are still what keeps a rolling network safe. They can go once the feature is required.

## Choices

**A mark ahead, or the block's hash at the publish call.** A hash costs each block a round trip and a sync, and lets a crash keep its slot. A mark costs no block anything, and a crash loses what was marked. We built only the mark, so the two were not measured against each other.
With a hash, a node could sign nothing at all in a cut, however short. The mark's cost is mended where it matters most, by inheritance.

**Who inherits a mark.** The first design never stored a mark, so every crash lost the current told slot and the next. A chain with no timeout would halt at each. A mark now names its process, and passes to a process that has the same data directory.
An emptied directory lost its slots too, although the second guard file had every signature. So a mark also names that file. The price is that a snapshot of a running node still inherits.

**Released marks go to the successor at the voter.** At first the claimant passed over a rival whose release it had. The random histories then halted a chain after over eight clean moves in one slot, since a past names eight processes.

**A voter takes any slot, not only its live ones.** A host that is 8 s ahead claims beyond them. Marks are runs, so a far one costs the present nothing.

**How far ahead.** With only what can be signed now, a cut cost a host in slots of 1 s its turn after 2 s. By the clock under `peers` a claim therefore goes 2 s further; a successor waits 22 s there anyway. With etcd it does not, since each second would add to the takeover.

**A waiting block is claimed before the inquiry ends.** The claim at first followed the grants. Behind a full TCP queue that round trip took 2.2 s, and `new-proposer-behind-tcp.toml` lost its block. It now adds 0.6 s there.

**Slots with no named proposer are claimed too.** With that only among 17 validators, a block among 24 waited for its votes, and the simulator's test of late naming failed. It is now done at every size, at most once in 15 ms for each voter.

**Voters are counted by number in a large set,** since the 30% offline may hold most of the stake. A roster of 1,000 in which four hold nearly all the stake, and only they run, must sign too. So two thirds of the stake among the 32 richest is also a quorum. These two need not meet.

**A voter whose disk fails or hangs votes from memory.** Otherwise one such disk and one absent validator stop every key among four. The marks are overwritten in place, so a full disk syncs them until they outgrow their pages.

**A voter that may have a twin votes.** A voter that was cut off from its etcd at first gave no vote. With one more of four down, that stopped another key at once, where its lease had carried it.

## What it costs

| | before | after |
|---|---|---|
| `tidewater-storm.toml`, three blocks (simulated) | | no turn lost; p99 1.734 s; upload at most 2.37 B |
| `brief-storm.toml`, two blocks (simulated) | | no turn lost; p99 1.982 s, over a floor of 1.6 s |
| signing in a cut | 20 s, or with etcd for ever | two slots, or up to 5 s |
| etcd's takeover among 4 (real, slots of 250 ms) | under 5 s | under 5 s |
| the same among 10 and 20, with 30% down, on a loaded machine | under 5 s | 5.1 to 9.3 s in the runs that passed 5 s |

The takeover is no longer bounded by etcd's lease, but by the dials. The successor needs links to most of its voters, and the cap of the crashed host's last block allows about three handshakes a second for 6 s.
Its own publish calls held that cap in force, so they now fail fast while it dials. A claim that one peer relays, with signed votes, would remove the wait. It was not built.

One simulated test, of a flood in slots of 0.5 s, began to fail with a p99 of 1.0 s for 0.62 s. Three guesses were wrong: chance in the seed, too many claims, and claims during the first handshakes.
It began its blocks 6 s after a start. The build without claims gave 1.02, 1.16 and 0.94 s after 5, 5.5 and 6.5 s, and the build with them 1.30, 1.56 and 0.99 s. From 7 s on both gave 0.44 to 0.52 s. The test now waits for 12 s.

## What is left

- **A voter that lies.** Among four, two quorums share one voter. One that loses its marks or has two hosts is the subject of [a later entry](voters-that-lose-their-marks.md), and so are sets.
- **Quorums that need not meet:** one peer of two, a key with much stake, or many validators behind NAT. They are those of the grants, and keep such keys signing with 30% offline.
- **A snapshot or clone of a running node,** which inherits its marks.
