# R8: a proposer that has just started

Its wait for its peers' answers is in [W2](bug-W2-signing-twice-after-a-lost-disk.md) and [N-ready1](bug-N-ready1-a-rich-node-was-not-cleared-to-sign.md).

**A clock that was ahead: impossible.** The node has signed a block for a slot that is still to come, and that header may have left. Another block in that slot would be a second root, which it must never sign.
Its other turns are not lost: `turns_taken_in_a_false_future_lock_out_nothing_else`.

**A lost guard: open.** The store does not know the slot, so it refuses the next one that it is asked for and 8 more, even if that is 1,000 slots after anything that it can have signed.
A fix would put the floor at the slot in which the node has caught up. It was not tried, since a mistake there signs twice. Test: `known_issue_r8_a_lost_guard_…`.

**A block that is published again after a crash: open.** It sends nothing for 6 s. The node may have spent its whole allowance before the crash, and keeps no record of that.
Only a synced record, ahead of the seeds, could tell it how much is left. That was not tried. Test: `known_issue_r8_a_block_…`.

**Behind NAT: open, and a cost of W2's fix.** Two validators behind NAT cannot link. If they hold over a third of the stake, such a node never has answers from two thirds, and withholds the two slots of each start.
`702784d` published that block. Those that it cannot ask may be the signers of a certificate, so to go on without them would bring W2 back. Test: `scenarios/known-issues/R8-a-new-proposer-behind-nat.toml`.

All three tests are expected to fail.
