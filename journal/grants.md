# Grants of a key

[Votes](votes-for-slots.md) kept two processes of a key apart only once they had met, and only in memory. Five ways to a second signature were left: S2 and S14 to S17. [The key's own word](the-keys-own-word.md) came next, and replaced the 45 s and the wait after a reboot.

## What we tried first: a grant for each slot

A process would sign a slot only once a quorum had synced its grant of that slot. That also closes every case of a lost disk. But no proposer could sign with half of its peers away, and each told block would wait for a round trip and a sync.

We did not build it. We measured whom it would stop, with a build that asked every peer at each signature and logged the answers. Seven of 51 scripts in `tests/bugs` had signed with no answer from most of the others: both of L27, S8, S10, W36, W42 and W44.
S5 does so by design. Among 1,000, each proposer would also dial 64 voters under its upload cap.

## The decision

**A validator grants a key to one process at a time, and syncs that.** The grant names no last slot. It is a lease, which the packets on its link renew, so no block waits and a run with no fault sends no new message.

**A successor waits the lease out, and is refused what the holder could have signed.** The validators store those slots, so no restart of either side forgets them.

**An heir inherits.** Each disk lists its last 16 processes. If the holder is among them, the guard has what it signed, so a chain that waits for a block goes on after all have crashed. A backup of a stopped node lacks the later processes, and is no heir. Nor is a copy of a running node's files, which is in a younger directory.

**Three things end a lease early:** a clean stop, a later process on the same socket or directory since the same boot, and meeting a twin. Twins go by votes, so a takeover still takes 3 s.

**A validator with a twin votes only while it hears most of its own voters,** or else after 45 s (S18).

## What it costs

| case | cost |
|---|---|
| a start | two small syncs at each peer that is asked |
| a proposer that reaches no quorum | it stops after 20 s. Before, it went on until it restarted |
| a new host, after a crash | up to 22 s, and then the slots that could be signed: two, or 3 s of them |
| the same disk after a power cut | up to 22 s, since it looks like a copy. By the clock, those slots too |
| a new disk on the same host, after a crash | those slots, until every validator has answered. Above 128, for good |
| two validators that fail over at once | 45 s, if they need each other |

A chain that waits for each block with no timeout halts if such a slot is its current one. The simulator models neither the reboot nor the time of those syncs.

The crate grew by about 1,300 lines. The election, the heartbeat and the votes stay, since without them every takeover would take 22 s. The inquiry stays for copies of a running node's disk.

## What failed

- **Refusing the next slot after every first meeting of twins.** A spare then lost a slot that nobody had touched. The holder now says whether it has signed early.
- **Treating every earlier holder alike.** Twins that started together split the grants, and the winner lost a new chain's first slot. A beacon now says that a lease was never used.
- **A majority of the validators that have addresses, for a key that has none.** It stopped with 70% of the stake up.
- **Quorums by stake alone.** Four seeds of 200 lost blocks once a few rich validators were killed. Two thirds by number now keep a lease too, and a successor must rule that out as well.
- **Having a validator with a twin refuse for as long as it is in doubt.** That closes S18, but ordinary failovers then never ended (C101). `DOUBT_PATIENCE` holds that choice.
- **Letting a validator with a twin vote only while it holds its own grants.** By reasoning, validators that all have spares would wait for each other after an outage.

## The model check

`crates/signing/tests/signer/searches.rs` runs real signers: two hosts with one key, partitions, restarts, restored disks, a change of set, and among five validators a liar that grants the key to both.
No host may ever be willing to sign a slot that the other ever was. It fails if the wait is cut to 3 s, if a successor is refused nothing, or if half of the voters are enough.

## What is left

Each row has two runs that look the same to the process that is about to sign. It must sign in the first, and so it signs in the second.

| it must sign | so it also signs | test |
|---|---|---|
| A is its set's only validator | A has a twin | `a_sole_validators_twin_…` |
| of A to D, B is offline, and C and D grant the key | A's twin is parted with B, and C lies, or C and D have both lost their disks | `a_voter_that_lies_…` |
| A dies with its disk. The chain waits for its slot, and every validator says that it saw no block | A signed while cut off, or its only witness crashed before its write | `a_witness_that_crashes_…` |
| A is wiped in slot 10, and later has slot 5000, while B is silent | A had signed slot 5000 under a wrong clock, and only B saw it | `n_sets9_…` |
| A crashes in a told slot, and starts again | its volume is a snapshot that was taken while it ran, before a block that no witness shows | `a_snapshot_of_…` |
| of A to C, B is offline, and C grants the key to its first process | A's twin has begun with B | `among_three_twins_…` |
| all others with addresses are offline, and those behind NAT make up two thirds | A's twin has those with addresses | `twins_do_not_both_sign_if_…` |

A grant for each slot would close the third and fourth rows, and narrow the fifth, at the price above. Grants that are relayed past NAT would close the last.

Leases assume that a process's clock runs during a pause, and that a chain tells a cut-off node no slot far beyond the others'.
Above 128 validators, twins that have not met go by samples, which can both pass in a partition that is nearly even.
A process whose sample is two thirds up must sign, since 30% may be offline. It sees the same if the set is split evenly and its sample is lucky, and its twin's sample is independent of its own.
Only shared voters would close that. They were not built, since every proposer would have to keep 64 more links under its upload cap.
