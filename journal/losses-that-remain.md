# The losses that remain

Three losses remain. Each has two histories that give a node the same inputs and demand opposite acts, and a cure that we built and measured. [The patch](../bench/experiments/losses) has the cures.
We ran each against 189 tests of custody's state machines, and the first also against 321 tests of whole nodes. Each cure ends the loss in its known-issue test.

| loss | cure | what the cure breaks |
|---|---|---|
| a supply in a cut, and then a lost disk | refuse every supply that no keeper has recorded | a validator with 70% of the stake confirms nothing while the other 30% are offline. Three tests of whole nodes fail, which supply a node that runs alone |
| a supply in a slot that no node was told | keep it for two retentions of slots | 15 tests, since old supplies are no longer deleted in time. A chain that is over 100 slots ahead still loses |
| *available* on a full disk | never let such a block leave memory | the node gives 7 verdicts of 12, and then none. Two tests fail |

[A retention that is lowered at the upgrade](disk-format-6.md) no longer loses anything. The sections that begin with "Closed" have three more.

## A supply in a cut, and then a lost disk

A node is cut off, confirms a supply, and loses its disk before any packet leaves. Every other disk is now as it would be had there been no supply. In that history the emptied node must become ready, so it does in this one too.
A supply is one copy, so no rule saves the block itself. What is lost is the knowledge to fetch it again, if another node happens to have it.

Only refusing the supply avoids that, and [a node does](bugs/bug-L66-a-supply-in-a-cut.md) unless some keeper has synced the record. Two cases are exempt, and in each the node is not ready:

- **A validator with two thirds of the stake.** In one history its peers are offline for good, and its chain must go on, which votes only after `supply`. In the other they return just after its disk has died. It sees the same until then.
- **A validator that has had no keeper since its start.** This one is a choice, and not a proof. The manual has promised that such a supply succeeds, and programs supply a node that runs alone. A wait of 5 s for a first keeper would delay those, and would not help in a real cut.

A copy of the record outside the data directory would survive some wipes, but not the loss of the host. We did not build it.

Both exemptions [have since been removed](bugs/bug-L83-a-supply-that-no-keeper-has.md).

### Closed: keepers that are linked and cannot sync

This was a third exemption, so that one full disk could not halt a set of two. But the validator with that disk cannot supply, and so cannot vote either. The exemption saved no chain, and the rule was too narrow: it asked whether a keeper was linked, and not whether one had the record.
A supply now fails after 5 s in both cases. No existing test depended on the exemption. On real processes, with full or frozen disks at all keepers, the earlier release confirmed the supply and this one refuses it.

Test: `a_supply_fails_unless_some_keeper_has_synced_its_record`.

## A follower's supply that no upstream records

Beside upstreams of 0.2.0, or with no place, a follower's record is only on its own host (K40). If it loses that whole host, every disk is as it would be had there been no supply. So only a refusal avoids the loss.

We built that, as `refuse` in [`records.patch`](../bench/experiments/losses). Of 343 tests of custody it fails one, which supplies such a follower. But a follower with no place could then never supply, and neither could one that is upgraded before its upstreams. Both work in 0.2.0. So a follower refuses only if [nothing outside its data directory](bugs/bug-K420-a-supply-with-no-record-at-all.md) has the record.

## Records that a roll of drains does not hand over

An owner is down while all its keepers are drained and wiped, and is then wiped too. It is ready without its supplies.

`wait`, in the same patch, keeps a drain from ending while the node has such a record. Then no drain ends while any validator that has supplied a block is down, until the block expires: the first drain of the test did not within its 60 s, and a test of upgrades failed too. One liar could do that to every drain. So we did not keep it.

Handing the records on needs new messages, and we have not built that. A keeper cannot check a record, and one with a later slot replaces another. So records from a third party would have to be kept apart from the owner's, with a room for each sender, or a liar could replace a true record.

Test: `known_issue_a_roll_of_drains_keeps_the_records_…`.

## A supply in a slot that no node was told

In one history the chain is in slot 1 at the supply, and then reaches slot 150. In the other it is in slot 51, tells its nodes late, and reaches slot 150. Each node is told the same slots at the same times.
The block must go soon after slot 101 in the first, and must stay until slot 151 in the second. No margin helps, since the chain may be any number of slots ahead.
Only [a slot in the call](bugs/bug-L67-a-supply-in-an-untold-slot.md) tells them apart. It is optional, since existing programs pass none.

The files also stay for a retention of running time. So the bytes go early only if the chain's next 100 slots are slower than it has said. Otherwise only `/custody` and a drain forget the block early.

One validator that was told makes a difference, if it answers before the others have caught up. That also holds after the supplied node has restarted: a first answer that is ahead of the quorum has the restored pins dated again.
A liar can use that to prolong them once for each restart.

Tests: `known_issue_untold_supply_…`, and `a_pin_counts_from_the_slot_of_a_leader_that_returns_after_a_restart`.

## Available on a full disk, and then lost

A node with a full disk and bounded memory can hold only so many blocks. It must either stop saying *available*, or let some of those blocks go.
In one history the other holders keep the blocks, and in the other they all lose them a minute later. Until then the node gets the same inputs. In the first it must give every verdict, and to be safe in the second it would have to keep them all.

| rule | verdicts, of 12 blocks | blocks that the node has once all other holders are gone |
|---|--:|--:|
| a block may leave memory once over a third of the stake has synced it | 12 | 5 |
| no block leaves memory unsaved | 7 | 7 |

The second row breaks the promise that every live validator gets each block, so we kept the first. Its blocks are as safe as a certified one, the node has signed for none, and it fetches them again when its disk works.

Test: `known_issue_w9_memory_…`.

## Closed: a leaver after a lowered retention

[K18](bugs/bug-K18-replaced-disks-shut-out-a-leaver.md) left three cases. All came from one rule: a leaver was admitted only while keepers' records showed that it owed a supply. Those records are on few disks, have the supply's slot and not the set's, and what peers said of them was not stored.

The rule is now that a set is admitted for the retention under which it was in force. Each disk notes its retention, so every validator sees a lowering for itself, and not only the leaver's 32 keepers. New disks store what over a third of the stake tells them.

| case | test |
|---|---|
| all disks are replaced while the leaver is down, and all restart | `disks_that_are_replaced_while_a_leaver_is_down_admit_it_after_a_restart`, and the same on real processes |
| its keepers have under a third of the stake | `a_leaver_is_admitted_however_little_stake_its_keepers_have` |
| its pin got a slot long after its set | `a_leaver_is_admitted_for_a_supply_that_got_its_slot_long_after_its_set` |

The other cure was to schedule a lowering in the roster. That needs a new field, and an operator who uses it, so we did not build it.
The price of ours is that, after a lowering, a validator that owes nothing can stay admitted for up to twice the earlier retention. The note is not synced, so it relies on a third of the stake not losing power within seconds of writing it.

## Closed: a refill on the small side of a partition

One record had a validator that was ready without its share, around a partition. We could not trace that record. But reading the wait for lost blocks showed such a case: a node gave a block up after 12 to 60 s in which *any* peer answered, and its own side of a partition did. It was then ready without the block as soon as the partition ended.
That time no longer counts, unless every peer that has listed the block is linked. Test: `silence_in_a_partition_makes_no_lost_block_unobtainable`.

## A drain of over about a thousand of the largest blocks

It loses nothing, and ends when the blocks expire. The blocks would be kept on one key's word. A peer cannot tell such a drain from a liar who fills its disk, so some limit must refuse it. We tried exempting the blocks whose pins over a third of the stake has recorded. That ends the drain of the test. But a liar then spreads its junk over two honest nodes, adds its own records, and has a third take all 2,000 blocks, where the limit is 1,010. With more validators there is no bound, so we undid it. Test: `known_issue_gathered_…`.
