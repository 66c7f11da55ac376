# Voters that lose their marks

## The problem

[A claim](one-claim-for-a-slot.md) is safe because two quorums share a voter, and among four they may share only one. A voter with a new disk, an old one, or a second host gave the slot to both processes.
Five tests showed that, and were expected to fail.

## The plan, and what was built instead

The plan gave each start a numbered *life*, which peers sync and pass on, so that a later life voids earlier votes. Every start would copy its peers' marks, or skip five slots.
It was not built. It costs each restart a round of messages, and among four with one down it stops two keys at every restart.

The grants already say who had a key last. So a node learns from its own grants that another disk has voted, and only then has a [gap](../docs/protocol.md#gaps). That needs no new record at peers.

| the plan | what was built |
|---|---|
| a life, signed and synced by peers | the last holder that peers name in `Terms` |
| a later life voids votes | a claimant drops a silent voter's vote from a claim that has no quorum yet. This rests on noticing the silence, so it is weaker |
| every start catches up | only a start that follows another disk does |
| a restart may have lost votes | after a crash, the voter presumes that each key's holder has claimed the present |
| a launch waits for most voters | votes go out at once, marked as unchecked, and the claimant decides |
| a claim names its set | the claimant reads the sets that its voters name anyway |

An unchecked vote differs only in its tag. So a launch and a restart send packets of the same lengths at the same times, and `few-validators-5.toml` gives the same report as before, byte for byte.

## What failed on the way

- **Judging at every grant.** A peer repeats its offer until it hears that the process has won. A pause just after a takeover thus opened the gap again. An offer is now judged once.
- **Waiting for the voter's own grants.** A promoted spare with 41% of the stake, beside 30% offline, never gets them, and so stopped another key for good. A promotion or etcd's lease now stands for them.
- **Waiting for its inquiry.** A promoted spare that reaches one peer ends that only after 10 s, and its gap began then. One answer is now enough.
- **Judging only when the key is regained.** With etcd, a twin can take the key and die while the first host's grants still last. A new holder that over a third of the stake names now opens the gap too.
- **Being unready in the voters' gaps.** A random history wiped most nodes at once, and its chain waited for them to be ready. With told slots a node is now ready, as it is beside a slot that is taken.
- **Heeding every gap.** In `faults/stampede.toml` half lose their disks at once, and a turn was lost. A key's first process that has never lost the key has no rival whose marks could be lost, so it now passes over closed gaps. After a restart it cannot know that.
- **Counting every peer's denial.** A new disk and a peer that had been down outvoted the one that knew of a restore ([S409](bugs/bug-S409-one-peer-knows-of-a-restore.md)). A peer that has changed its disk now abstains.
- **Copying at the next tick.** An operator's script took the next node down as soon as the wiped one was ready, before any copy had come. A node is now ready only after its first copies.
- **Presuming claims for a holder that had long been replaced.** A voter that had missed a move cost the new host its slot. It now drops the presumption if the claimant's past accounts for that holder.
- **Needing 70% for a key's first host.** That closed the row for peers behind NAT among six, and broke the required test that a key signs while its two peers with addresses are down. Only a quorum of one peer is refused now.
- **Exempting a launch by the clock** from that rule. The real case with an emptied peer runs within slot 0, and still signed 59 slots twice.

## What it costs

| | before | after |
|---|---|---|
| a wipe or a takeover, with all others up | nothing | a round trip before the node is ready |
| the same among four with one down, or two at once | nothing | other keys lose up to five slots of 6 s, or about 8 s |
| a new host after a crash, or a restart beside a silent spare, among four with one down | nothing | two keys stop until `swell promote` |
| a spare that waits, among four with one down | other keys stop after 20 s | at once |
| two of three validators begin, by the clock or late | they sign | they wait for the third, or for `swell promote` |

The third row is the price of `crossed_hosts_…`. A's old host hears B's new host and C, and D is silent. That is an ordinary move of B with D down. It is also one side of a partition whose other side has A's new host, B's old host and D.
Only the operator can tell them apart. Three required tests expected the first reading, and now promote that node. Five or more equal validators that all have addresses need no promotion with 30% down.
Among ten with half behind NAT, one restart beside a silent spare at first stopped six keys. Keys that do not reach the node, and those whose absent voters are a majority anyway, no longer count against it.

If most validators hand over to their spares at once, no gap can be filled, and a chain that tells its slots needs a timeout. The old hosts stand by with all the marks. A handover that carries them would end that, and was not built.

With etcd, a host whose quorum consists of waiting spares would keep the lease from its twin. It now leaves the lease for 8 s of every 40 s.

## What is left

In each row, the process that is about to sign sees the same in two runs. It must sign in the first.

| it must sign | so it also signs | the cure, and why it is not applied |
|---|---|---|
| a network is launched, with one of four down | three of four have lost their disks, and the fourth is away | a launch would need every validator, against the 30% |
| a voter restarts after a crash | it is a snapshot of its last process, and the key has moved since | every crash would open a gap, and a power cut would halt a chain that tells its slots |
| B restarts, and C is down, or lies | B was restored, and only C knows. If C says so, B was restored in place, and A and D have records as old as the backup | a gap at every restart with one down, or on one peer's word. A liar would then cost turns at each restart |
| A crashes in a told slot, and starts again | it is a snapshot from before a block that nobody shows, or a clone at its address | a claim to the block's hash, at a round trip and a sync for each block; or the loss of the slot at each crash, which halts a chain with no timeout. A snapshot from before any block that peers do show is now found |
| of four, D is down, and B and C vote | C lies, or is promoted while its other host runs | none: with one of four down, quorums share one voter |
| a key's peers with addresses are down, or it is rich | its twin has those peers | none within the 30%: both quorums are 70% of the validators or of the stake |
| A is its set's only validator | it has a twin | none without a shared guard. The released manual lets it run with `peers`, and forbids the spare |
| three of four upgrade from format 4, and saw a block a slot ago; or all four do | they are spares that were active then, or once | giving up the slot at every such upgrade, which halts a chain with no timeout. Waiting for every validator at each one was built, and broke the upgrade with one down (C104). Only a disk with no recent block waits now |
| a new set begins, and its leavers are gone | a cut-off host had won its first slots among the old voters, before they had the set | asking the old voters too, which stops keys when leavers leave on time. A set that names its last slot closes it |

## The cost in time

These compare `2fc3de4f` with `b838f5d6`, so they cover all fixes between the two, and not the gaps alone. Each build ran three times, in turn, on a machine that ran nothing else.

| ms | `2fc3de4f` | `b838f5d6` |
|---|---|---|
| 2 kB among 4, HTTP, p50 | 9.5, 11.0, 11.0 | 9.8, 11.0, 12.4 |
| the same, p99 | 23, 24, 27 | 29, 26, 31 |
| 2 kB among 4, CLI | 16.1, 16.8, 22.0 | 16.1, 16.7, 22.5 |
| 2 kB among 16 | 9.1, 7.5, 14.5 | 10.4, 10.5, 11.1 |
| 4 MB | 106, 71, 108 | 73, 133, 77 |

The host's CPU time rose by 6%.
