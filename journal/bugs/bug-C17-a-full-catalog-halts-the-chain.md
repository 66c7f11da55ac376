# C17: a full catalog refuses every new header

**How it showed.** With rounds and 20,000 heights retained, a third of the validators signed a header in each failed round of theirs. At 54,000 the node took no
more, so no height passed and none expired. With 54,000 real blocks a restart did not help. The table of named proposers had the same fault at 65,536.

**The cause.** The limit came from the aliases, applied to live blocks too, and only the passing of heights gave room back.

**The fix.** Aliases no longer limit the records ([C2](bug-C2-aliases-run-out.md)). Records with custody are never dropped, and the disk bounds them. Of the others about
48,000 are kept. Then the oldest go, but never a height's last named round, a near slot's block, the node's own, or one that is in memory or awaited. Their slots' headers are afterwards taken only
for a client, so a liar cannot send them round again. The oldest name of a past slot likewise makes way for a new one.

**Tests.** In `swarm/tests/bounds.rs`: `headers_of_failed_rounds_make_way_for_new_ones_while_no_height_passes`, `a_chain_can_name_a_proposer_however_many_rounds_are_retained`,
and the test of C2 that restores 67,200 blocks.
With real nodes, an honest block now comes in 0.5 s after 54,200 such headers, and in 1.1 s after 54,000 real blocks.

**Cost.** Beyond 48,000 headers without chunks, a node no longer seeks custody of the oldest rounds that were not their height's last. Beyond 65,536 names it
fetches an unknown block of the oldest slots as one of a round that it missed. Memory for headers now grows with the number of blocks on the disk.

**A second reader** ran both cases again once leases and the gate on signing had come, and the fix held: 0.5 s after 54,200 headers, and 0.1 s after 54,000 blocks. (Since [N-bounds2](bug-N-bounds2-saved-up-headers.md) liars must send them at under 1,000 a second.) In the first, the two honest nodes
that run now need two thirds of the stake, or neither signs. What junk headers still cost is [N-bounds3](bug-N-bounds3-junk-gaps.md).

**The fixes made each slot slower,** so that the reproduction with 54,000 real blocks, which took six minutes at 702784d, did not end in 20. By `perf`, half of the time went on
the table of what peers have drawn (T5), which looked up each of the node's own roots in the catalog in every slot. Smaller passes were older: over the signed slots, custody, the accounts of upload and,
twice, the store's index. Every status also built a list of all custody on the network thread, and `/metrics` needs no token.

Now a record leaves the catalog in one place, which clears the other tables of it, and pruning looks only at expired slots. The store keeps its count of whole blocks, and
the room for clients' records and for stand-ins is counted from their own tables. A block takes 3 to 4 ms at 3,000 records and at 51,000, where it took 9 ms at 12,000. The reproduction ends in under four minutes, on a busy
machine, and another's block then comes in 0.1 s. It costs some 100 bytes for each saved block. Test: `a_new_slot_does_not_look_at_every_retained_block`, which counts only lookups in the catalog.
