# N-list2: a backup that was restored in place passed for a kept disk

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** Four validators were restored in turn, as `rsync -a` does it. Each was ready at once. All 20 supplied blocks were lost, and one that was certified in a later round of the current height.

**The cause.** Such a tool leaves `identity` alone, so the note `refilled` still matched. A node that has kept its disk took no strays.

**The fix.** The note is void if any file's inode has changed since without being written, as when its time is set back. And such a node too takes a block of a later round that over a third list, unless most hold it.

**Test.** `nor_does_a_directory_in_which_one_file_has_been_restored` in the store's `refilled.rs`, and `a_block_of_a_round_that_the_nodes_own_chain_has_yet_to_reach_comes_back`.

**What it cost.** A `stat` of each file at a start.

**What is left.** A snapshot, or a directory that is moved back, looks just like an absence, and supplied blocks are lost if all are put back in turn (`known_issue_n_list2_…`).
Every restarted node would have to fetch the list of its peers' supplied blocks, of up to 4,096 from each link, and copy those that it never had. That was not done.
