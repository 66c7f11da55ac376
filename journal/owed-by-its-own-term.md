# A block is owed by its own term

Drains and new disks went by the present retention, and by the node's own validator sets. Seven bugs came from that: L80 to L82, K26, K27, C170 and O45.
The rule is now that whatever a node confirms has a term of its own, and something outside its disk that brings it back.

## The blocks of formats 3 and 4

[Format 6](disk-format-6.md) kept them for 20,000 slots, and owed them for less. It did so because a drain would otherwise wait for a term that no peer accepts. That refusal was the rule to change.

| option | four drains and wipes in slot 160, after a lowering | a drain of a sole copy |
|---|---|---|
| owe the retention of the upgrade | the block is lost | ends |
| owe 20,000 slots, and change nothing else | the block stays | waits for 20,000 slots, as in C129 |
| **owe 20,000 slots, and accept a term that an earlier retention can have promised** | the block stays | ends within the 20 s of its case |

The second row is from the earlier entry, and was not built again.

A peer refuses long terms so that a liar cannot keep junk on its disk. But validators already agree on the slots through which earlier claims can last, in order to admit leavers. An offer that ends within those asks for nothing that an honest node might not need. It still takes room on its key's word, so a liar can fill that room once, and for no longer.
A migration from format 3 or 4 counts as a lowering from 20,000 slots, even on a disk with no block. Drains after an ordinary lowering, which used to stall, end by the same rule.

An old slot still counts as expired at the migrated node. Nothing shows that it was promised for longer, and its blocks are given by root.

## Blocks of other sets

An emptied node fetches the listed blocks of its own sets. Any other block needs a keeper's record.
Adopting every offered block would be simpler, but would add a claim and up to 32 records for each block of each ordinary drain. So only a node with no share adopts. If a header's claim covers the term already, the adoption takes no room on the drainer's word, or a leaver with many blocks would stall at that limit.

## A follower's keepers

| option | outlasts |
|---|---|
| a record beside the key | an emptied directory, but not a lost host |
| **records at the upstreams** | both |

Custody does not know a follower's key, only its link. So the follower gives each upstream a secret name. The answer also shows that the upstream keeps records, which the last release does not, and whether it has any. A follower with no supplies therefore reads no further list.

Anybody may follow, so followers' records have a room of their own, begin eight syncs in a tick at most, and admit no leaver. Strangers can fill that room. A supply fails with no record, so each place for a follower also has [a reserve](bugs/bug-K33-a-supply-under-a-wrong-clock.md).

## Not done

A drain hands over none of the records that the node keeps for others. Their owners send them to new keepers, so an owner that is down while all its keepers leave can lose them.
