# L11: a wrong clock deletes custody

**How it showed.** A node that booted for three seconds with its clock ahead deleted 65 of 89 acknowledged blocks if all clocks had leapt once before,
and 9 if one validator had signed the false slots. A node whose clock stayed 90 slots ahead gave a receipt for a certificate, and deleted the block 15 slots later.
A block that was supplied while the clock was behind went when the clock was put right.

**The cause.** Blocks were deleted by slot. A young process took a count of later headers for time, and an old one believed a clock that had been steady.

**The fix.** Each saved block has a *lease* (`catalog/retention.rs`). It is deleted only when its slot has expired and T slots and the leeway of this node's running time
have passed since its last save. Until then it is served by root. The store keeps each segment's age in the file `ages`, so a node that
restarts often still deletes. Every way of losing that file makes blocks younger. [L2](bug-L2-custody-under-a-stand-in-goes-early.md),
[L3](bug-L3-supply-saves-nothing.md) and [L8](bug-L8-a-fast-chain-shortens-custody.md) use the same lease.

**Tests.** `swarm/tests/leases.rs`; `custody_and_the_epoch_outlast_clocks_that_leap_together_and_a_restart`;
`ages_add_up_across_restarts_and_are_never_more_than_the_time_since_a_save`; `deleting_is_prompt_after_an_absence_a_pause_or_many_restarts`.

**What it cost.** Disk: a node cannot tell an absence from a leap, so what it had before a long stop, and old custody that it fetches after one, stay for up to a
retention more. That is up to twice the usual after one stop, and more at a node that is stopped more than it runs, and passes the promised bound (`known_issue_l11_…`). One more file, of which a page is written about once a second with no sync. The format is still 3.

**The listing.** `/custody` left out every slot that the clock called expired, since a node that was away must not list old blocks. It now lists such a slot if the clock has leapt while the node ran,
or if one peer's slot still retains it; a liar gains only a true list. Until the node has caught up, it gives 503. Tests: `custody_is_listed_though_the_clock_has_leapt` and `after_a_boot_with_the_clock_ahead_custody_is_listed_on_one_peers_word`.

**After a restart with every clock ahead** it still listed nothing. Take two nodes with the same disk. One was away for 2,000 slots. The other restarts at once, after every clock in the network has leapt by 2,000 slots. They read the same clock and
hear the same from every peer, and one must not list the block while the other should. So neither 200 is right, and both now give 503 until the lease ends (`after_a_restart_with_every_clock_ahead_…`).
The cost: after a stop, `/custody` gives 503 for each block from before it, from when its slot expires until it is deleted. That is as long as the stop was, and a retention at most. A retained block is affected only if such an old one has the same root, and chunks that it lacks. Test: `known_issue_l11_custody_…`.

**Options that were not taken.** One first slot to keep, for all blocks, would have left the store as it was. But one late block from any proposer would then keep a whole
retention of others. A stamp in each manifest would have changed the format. Syncing `ages` would put a sync a second in front of saves, to gain only space after a power cut.

**A second reader tried** short slots, where a block may be published almost three seconds early. A lease of T + 2 slots then ended too soon at a node whose clock was ahead, so it now has the whole leeway, which keeps blocks
up to three seconds longer. And a segment could be given a deleted one's number and contents, as when a block is supplied again under the same slot after a restart, and so got its age. Numbers that `ages` lists
are no longer used again. Tests: `a_clock_that_is_ahead_does_not_shorten_custody_of_a_block_that_was_published_early` and `a_block_that_is_saved_again_after_its_deletion_does_not_get_its_old_age`.

**Why no rule can mend the disk's bound.** Take the two nodes with the same disk again. The one that was away owes none of its old blocks, and must fetch the retained ones, so the bound wants the old ones gone. The other restarted at once and owes them all.
Only the wall clock and the peers could tell the two apart, and they say the same to both. So whatever deletes at the first deletes acknowledged custody at the second.

**Tried.** A block that is found on the disk, and that the clock calls expired, got a lease of 20 s. The expected failure then passes, and `after_a_boot_with_the_clock_ahead_only_running_time_deletes_whatever_has_been_signed` fails: an owed block is deleted.

**Weighed, and not built.** The machine's time since boot could age blocks across a stop with no reboot. That does not lower the peak. A node that comes back fetches a retention of old custody, and signs for it. Its clock may be ahead
(`a_clock_that_is_behind_or_stays_ahead_…`), so each of those has a whole lease, during which a retention of new blocks comes. And a restored snapshot or a time namespace could make that count too high, which would lose custody.
