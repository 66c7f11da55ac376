# The losses that remain

Each case below has an argument that no node can avoid it and keep its other promises. Most have the same form: two histories give a node the same inputs, and demand opposite acts.

## A supply in a cut, and then a lost disk

A node is cut off, confirms a supply, and loses its disk before any packet leaves. Every other disk is now as it would be had there been no supply. In that history the emptied node must become ready, so it does in this one too.

Only refusing the supply avoids that, and [a node now does](bugs/bug-L66-a-supply-in-a-cut.md). Three cases are exempt, and in each the node is not ready:

- A validator with two thirds of the stake. Its chain must go on while the others are offline, and votes only after `supply`.
- A validator that has had no keeper since its start. We tried refusing there too, but existing programs supply before their node has peers.
- Keepers that are linked and cannot sync. They have the record in memory, so it takes a restart of them all to lose it. Refusing would let one full disk halt a set of two.

Test: `known_issue_cut_supply_…`.

## A supply in a slot that no node was told

In one history the chain is in slot 1 at the supply, and then reaches slot 150. In the other it is in slot 51, tells its nodes late, and reaches slot 150. Each node is told the same slots at the same times.
The block must go soon after slot 101 in the first, and must stay until slot 151 in the second. No margin helps, since the chain may be any number of slots ahead.
Only [a slot in the call](bugs/bug-L67-a-supply-in-an-untold-slot.md) tells them apart. It is optional, since existing programs pass none.

One validator that was told makes a difference, if it answers before the others have caught up. That now also holds after the supplied node has restarted: a first answer that is ahead of the quorum has the restored pins dated again.
A liar can use that to prolong them once for each restart.

Tests: `known_issue_untold_supply_…`, and `a_pin_counts_from_the_slot_of_a_leader_that_returns_after_a_restart`.

## Available on a full disk, and then lost

A node with a full disk and bounded memory can hold only so many blocks. It must either stop saying *available*, or let some of those blocks go.
In one history the other holders keep the blocks, and in the other they all lose them a minute later. Until then the node gets the same inputs. In the first it must give every verdict, and to be safe in the second it would have to keep them all.

We tried the first, by never letting a block leave the buffer. In the network of state machines the node then gave 5 verdicts of 12, and no more. That breaks the promise that every live validator gets each block, so we undid it.
A block still goes only once enough peers have synced it, and the node fetches it again when its disk works. It is lost only if they all lose it.

Test: `known_issue_w9_memory_…`.

## A retention that is lowered at the upgrade itself

Formats 3 and 4 store no retention. [The widths of their segments](bugs/bug-L65-a-retention-lowered-at-the-upgrade.md) mostly show it, but not always. A directory with three blocks in slots 1 to 3 is the same under 100 slots and under 20,000, and any directory that has deleted nothing is the same under 100 and under 199.
In one history the upgrade keeps the retention of 100, and those blocks must be gone by slot 120. In the other it lowers it to 100, and they must stay. No peer knows more, since all upgrade together.
Assuming the longest would keep every upgraded node's blocks for 20,000 slots, and hold up its drain for as long. So without evidence that start's retention counts, and a mark keeps it for later starts.

Tests: `known_issue_upgrade_retention_…`.

## A drain of over about a thousand of the largest blocks

It loses nothing, and ends when the blocks expire. The blocks would be kept on one key's word. A peer cannot tell such a drain from a liar who fills its disk, so some limit must refuse it. We tried exempting the blocks whose pins over a third of the stake has recorded. That ends the drain of the test. But a liar then spreads its junk over two honest nodes, adds its own records, and has a third take all 2,000 blocks, where the limit is 1,010. With more validators there is no bound, so we undid it. Test: `known_issue_gathered_…`.
