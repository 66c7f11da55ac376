# One record for a key

## The problem

A spare took over after a crash on its voters' word. Two majorities of voters can share only a liar, a wiped disk, or a validator whose own spare is on the other side.
[Votes for slots](votes-for-slots.md) and [authority](handing-over-a-key.md) patched that case by case, and each test found another case. No rule among peers can tell a crash from a partition.

## The decision

The setting `guard` chooses the arbiter. [The protocol](../docs/protocol.md#invariants) has the states.

- **With `peers`, a spare waits** for a handover or a promotion. It is then an ordinary new host. Votes, authority, the heartbeat, giving way and two roles went.
- **With a shared guard, a process waits for no grants,** once the key is enrolled.
- **With `local`,** the chain answers for its blocks.

The crate did not shrink. It had 4,653 lines and has about 4,940: the guards, the causes of refusals and the rules for pauses outweigh what went. Grants, evidence and large sets remain whole, since `peers` still needs them.

| question | options | chosen, and why |
|---|---|---|
| who knows that a key is enrolled | the disk; the voters; the guard | The guard. A new disk knows nothing, and the voters' word needs a quorum, which a guarded node should not wait for. The guard also stores the slots that the grants withheld: a plain floor would cover whole heights, and halt a chain with rounds |
| a waiting spare and the links | stay on standby; take them | It takes them, so that the key goes on relaying and giving receipts. That mends the first half of C157 |
| how a handover names its spare | by process; by a ticket on the disk | A ticket. A process's name would let an old release promote the same disk again, once it is a spare for the second time. The old host's beacons repeat the ticket, since two nodes that are stopped together would otherwise both be spares |
| the slot of a dead process's open stream, under a shared guard | refuse it, by a claim at the opening or by the peers that saw slices; leave it free | It is refused. We first left it free, since it has no header, but a successor then contradicted slices that readers had. A stream now claims the slot with a random mark, which one compare-and-swap replaces by the hash |
| a successor's grants for other keys | none for 22 s; renewals only | Renewals. With none, an unguarded key that needs this voter loses its lease after 20 s, before the successor may grant |
| a node that cannot reach its guard | goes on granting while most of its voters answer; stops | It stops. Two such nodes on one side, and their successors on the other, would each make a majority for a third key |

Four things that votes had done by the way had to come back, and tests showed each:

- Twins that start together split the grants, and the winner waited 22 s and lost the chain's first slots. The loser's beacons now release its grants. At first that cost a healthy node its turn whenever a spare started, so a process that has the key now ignores such a release.
- A promoted spare of a rich key, or of one behind NAT, never signed while one voter was down, since its twin could have had two thirds there. A process whose spare is silent now needs most of its voters, so the promoted one need only revoke it.
- A promoted spare beside voters that had lost their disks signed at once. A voter with no record now takes such a claim to follow an unknown holder.
- A witness that returned after its spare had served vouched for that time. The same rule mends that.

## Clones

Clones share a boot id, the number of their first network namespace and their inodes. A voter took equal names as proof that the last process had ended, so a clone signed beside its original.

| what shortens the wait | a clone | a clone behind the same sentry | an address that moves to another host | a restart behind NAT | a reboot |
|---|---|---|---|---|---|
| the host's names, as before | both sign | both sign | safe | at once | at once, on a machine with a name |
| the address that the voter sees | safe | both sign | both sign | at once | at once |
| that, if it is untranslated | safe | safe | both sign | 22 s | at once |
| **that, and equal names** | safe | safe | safe | 22 s | 22 s |

The second and third rows were judged on paper. The last is tested in `places.rs`, and on real nodes in `test_clones_and_pauses.py`, which fails on `9ef0a9f2`.

Two more places trusted a name. A process that stopped released every ancestor whose directory had the same name, so a clone could give back its original's key. Only a process that wrote its own stop now counts as ended.
And with told slots, any heir inherited the last holder's slots after the wait. It now does so only at the same address.

The price falls on validators behind NAT, which include most cloud hosts and published container ports: a crash costs them up to 22 s and two slots. A shared guard removes that.

## Paused machines

A machine whose clocks all stood still believes in its leases. Its successor refuses every slot that could be signed when it got the key, so the danger begins only when the paused process learns of a later slot.
By the clock that shows locally, as a slot that comes too early. A told slot shows nothing, so somebody must be asked.

| ask | safe if | a block waits |
|---|---|---|
| the nearest voter, while the block is encoded | that voter is honest, was not paused too, and the others have not moved the key | a round trip less the encoding, always |
| so many voters that the rest cannot move the key, at the publish call | always | a round trip to a third of the voters, always |
| those voters, a slot before the turn | always | only after a jump |
| **the same, and the clocks of fewer voters after 500 ms** | some peer in reach is honest and was not paused too | only after a jump |

The answer need not be newer than the publish call, as first thought. It need only be newer than the news of a slot in which this one could be signed, since the voter then withholds it from any successor.
The nearest voter is also the likeliest to share the hypervisor. So only the last two rows were built.

The third row broke a promise of the release: with two of four validators down, the third signed for 20 s, and `followers_get_live_and_old_blocks_…` relies on that. So the last row ships.

Seconds from `publish` to its signature, among four real nodes with a round trip of 600 ms, in `test_a_told_turn_that_was_known_a_slot_ahead_…`. The release was an optimised build, and this one a debug build on a busy machine.

| | after a step of one slot | after a jump |
|---|---|---|
| `9ef0a9f2` | 0.004 to 0.007 | 0.003 to 0.009 |
| now | 0.006 to 0.010 | 0.610 to 0.616 |

A turn costs one question and one answer for each voter, of under 20 bytes each before framing. A chain that passes more than a leeway of slots in a round trip waits for them; it should set its true slot duration.

Above 128 validators a process has no links to its voters. It asks up to four contacts that have granted it the key, and takes the loss of all four for a pause. That makes a paused machine as safe as a stopped process is there. It is tested in memory only.

## Disks that fail

- **C143.** A store that could not write its identity never said that the grants had failed. It now does.
- **C144.** A write that has hung for 1 s counts as failed, but only for the heir of the holder. A slow disk looks hung, and a first grant from memory would be forgotten in a crash.

## What is left

A shared guard closes every row. With none, each of the first has two runs that look the same to the process that is about to sign. It must sign in the first, and so it signs in the second.

| it must sign | so it also signs | test |
|---|---|---|
| A is its set's only validator | A has a twin | `a_sole_validators_twin_…` |
| of A to D, B is offline, and C and D grant the key | A's other host is parted with B, and C lies, or C and D have both lost their disks | `a_voter_that_lies_…` |
| A dies with both guard files. The chain waits for its slot, and every validator says that it saw no block | A signed while cut off, or its only witness crashed before its write | `a_witness_that_crashes_…` |
| A is wiped in slot 10, and later has slot 5000, while B is silent | A had signed slot 5000 under a wrong clock, and only B saw it | `n_sets9_…` |
| A crashes in a told slot, and starts again | its machine was rolled back to a snapshot from before a block that no witness shows | `a_snapshot_of_…` |
| of A to C, B is offline, and C grants the key to its first process | A's other host has begun with B | `among_three_twins_…` |
| all others with addresses are offline, and those behind NAT make up two thirds | A's other host has those with addresses | `twins_do_not_both_sign_if_…` |
| a sample of a large set is two thirds up, since 30% may be offline | the set is split evenly, and both hosts' samples are lucky | `in_a_large_set_twins_…` |
| A's new host has B and C, and D is down | B's new host has D and the old A, by the same rule | `crossed_hosts_…` |
| disks of format 4 start, and have once been active | they are spares, since that format stores no role | `upgraded_spares_…` |
| a process has its leases | it is a copy of a running process, which has the same memory | none |
| A crashes, and starts again at its address | it is a clone that has taken the address, and the original runs on | `perfect_clone_…` |

The last of these is a choice in one respect: every crash could cost 22 s and two slots, and a chain with no timeout would then halt at any crash.

`paused_together_…` is no impossibility either. The third row under [paused machines](#paused-machines) closes it, was built, and was given up for the reason there.

C127 is gone. The second half of C157 remains with `peers`: a spare grants nothing, and `swell promote` ends that. C158 cannot be mended: format 4 stores no role.
