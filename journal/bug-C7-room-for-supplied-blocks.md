# C7: the room for supplied blocks did not return, and one key could use it up

**How it showed.** A chain that had halted for want of a validator could supply it 400 of the 900 blocks that it had missed, and so stayed halted. One key
that asked for 400 real old roots left no room at any node, and one stranger did the same to followers.

**Cause.** A supplied block was served only from the disk, where it stays for the retention. That is counted in heights, and the room was first come, first served.

**Fix.** A block that finds no room on the disk is *lent* to the peers that want it: served from memory, under a stand-in that is forgotten with it after 5 s
without a request. Each loan counts against one asker, and a full room takes from whoever has most. A loan that this node turns out to need is kept as any block.
`supply` still gives `TooManySupplied`, since success means that the block is on disk for the retention.

Supplied blocks that a fast chain has left behind stay for their leases, and 800 of them filled the room again. That bound is now on their bytes, up to 4,096 blocks.

**Tests.** `a_halted_chain_with_no_room…`, `a_key_that_keeps_its_loans_busy…`, `a_loan_is_kept_once…` and a random mix, in `swarm/tests/stand_ins.rs`.
On real processes the validator now gets 900 of 900.

**Cost.** Up to three times the largest block of memory, which live blocks take back. A lent block is supplied again for each peer that asks later.

**Not done.** Evicting supplied blocks from the disk would have broken what `supply` promises. So one key can still have the disk's room filled, with blocks
of the chain's own history. That keeps nobody from getting a block, but a chain that supplies unasked is refused until the room returns.

**A second reader** looked for a way to keep room on the disk, and found none that is worth its cost. A share for each asker falls to many keys, and a part kept for
unasked blocks to a peer that asks for the very root. So the refusal is a known issue (`known_issue_c7_…`), and the examples no longer warn of it.
A loan also ended after 5 s while a follower was still fetching it, since only validators' requests counted as use. Each piece for a follower now renews it
(`a_loan_lasts_for_as_long_as…`).
