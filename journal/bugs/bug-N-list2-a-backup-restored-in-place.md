# N-list2: a backup that was restored in place passed for a kept disk

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** Four validators were restored in turn, as `rsync -a` does it. Each was ready at once. All 20 supplied blocks were lost, and one that was certified in a later round of the current height.

**The cause.** Such a tool leaves `identity` alone, so the note `refilled` still matched. A node that has kept its disk took no strays.

**The fix.** The note is void if any file's inode has changed since without being written, as when its time is set back. And such a node too takes a block of a later round that over a third list, unless most hold it.

**Test.** `a_block_of_a_round_that_the_nodes_own_chain_has_yet_to_reach_comes_back`. The rule about times has since [been replaced](bug-N-tool4-a-restore-that-sets-no-times.md).

**The second fix.** A snapshot, or a directory that is moved back, looks just like an absence. But its note now says in which slot it was taken, and all that it can lack was saved later. So every node that restarts asks for its peers' stand-ins
from a leeway before that slot, and takes those that two thirds do not hold. Tests: `they_are_not_lost_if_snapshots_put_every_directory_back` and the next, in `swarm/tests/inventory.rs`.

**What it cost.** One more question to each link at a start, and up to 0.5 s for links that have yet to come. A restart copies what few peers were supplied with or have fetched while it was away, or in the slot of a chain that stands still.
A liar can thus do to any restarted node what it could to an emptied one: have it keep junk for a retention, and be unready while that comes.

**The third fix.** Two more signs void the note: the directory, or a folder that it is in, has been moved since, or a peer shows a header that the node signed after all that its disk knows of.
Tests: `nor_does_a_directory_that_has_been_moved_back`, in the store, and `it_does_not_if_peers_show_a_block_that_the_node_has_signed_since`.
A directory that is only given a new name or owner now costs one whole refill, as a copy does.

**What is left** takes a snapshot of the file system, or [a move that leaves no sign](bug-N-shelf2-a-move-that-left-no-sign.md), at a node that has signed nothing since. A block that the other holders had before that slot, and this node only after it, is not taken (`known_issue_n_list2_…`). The node sees just what one sees that was never given it,
so every restart would have to copy all its peers' supplied blocks, up to 400 times the largest, before it is ready. Nor does the note wait for a holder that is down: with a validator that stays down, restarts would pass blocks on for ever.
