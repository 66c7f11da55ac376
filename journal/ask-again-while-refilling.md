# "Ask again" while a node may lack what it has confirmed

**The problem.** A node with an old or empty disk must catch up before it answers. It called its own confirmed blocks *missing* ([W250](bugs/bug-W250-a-refilling-node-denies-its-blocks.md), [W251](bugs/bug-W251-a-damaged-block-is-called-missing.md)).
But a node that never says *missing* breaks promise 2, so each part of the rule needs an end.

| a root gets "ask again" while | it ends when |
|---|---|
| the disk is new, a copy, or was on standby | the node has every listed block, or has given it up |
| this process has not read its first lists, since a snapshot looks like an intact disk | it has read them, which needs peers |
| readiness waits for the root, and its slot is from before this process | the block comes, or repair gives it up |
| a get of such a root is under 1.5 s old, or peers are sending the block | the block comes, or nobody offers it |
| the root is owed, and the disk has lost chunks of it | they are back, or the root expires |

The fourth row is for sets with three lanes or more. A refill there brings only the node's lane, and the earlier disk had the whole block.

`/custody` and chunks go by the same rule. But a node lists what it holds with no help from peers, so a list that is not empty waits only if the node knows of a lack.

## What was tried

- **Repair's own rule for peers, as it stands.** It also holds after every cut. A validator that had been cut off for two minutes then refused 142 of 2,103 gets while it fetched blocks that it had never confirmed. So that rule counts only for slots from before the process.
- **Trusting a disk that looks intact.** That would let a restarted node with no quorum go on saying *missing*. A snapshot that is put back in place passes for intact, so it was not built.

## What it changed in the tests

A simulated test required *missing* from a wiped node with no quorum, which is the bug. It now requires "ask again" at each timeout, and the block once a keeper returns.
P2b accepts `catching_up` for a block from before the node's start, if the get searched for its whole timeout. That ends a minute after the node's first 12 calm seconds.
If the run lasts a minute beyond the start, the same process must also answer a later get. The first version asked only for that answer. Its review found that it had no bound, and five scenarios end while a node on a full link still refills.
Those nodes said *missing* before, of blocks that their earlier disks had confirmed or that they had missed while down.
