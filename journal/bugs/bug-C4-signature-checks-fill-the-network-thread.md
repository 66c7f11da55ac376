# C4: keys that keep to their rate limit fill the network thread with signature checks

**How it showed.** 333 keys each replayed one stand-in 190 times a second. Each copy cost two checks and was no offence, and no block came in 15 s.

**The cause.** The rate limit is for one link, and nothing bounded the sum. A known block under another signature, a recipe whose block is refused, a stand-in for a root that a
client awaits, and a request for a receipt could all be replayed likewise.

**The fix.** A check that leads to a new record is free, since it happens once. Any other is charged to its peer (`catalog/checks.rs`), which has half a check a second of its own,
and beyond that draws on 250 a second that all have in common (`shares.rs`). While both are spent its new headers count as early, so an Announce is tried again. The account is the key's, and not the
link's. Live slots and others are counted apart. Two cases in which a liar could have had an honest relay charged are kept out: a second signature of a known block is checked only from the common part, and a
recipe's own signature is checked after its block is accepted. A receipt is signed once for all who ask within 30 s, and one for an old block is charged as a check. A follower treats its upstreams alike.

**Tests.** In `swarm/tests/bounds.rs`: `signature_checks_that_come_to_nothing_have_one_bound_for_all_peers` and `receipts_for_old_blocks_are_signed_within_the_same_bound`.
With real nodes and the same 333 keys, blocks of 16 MB now take 0.34 to 0.42 s, and the thread is 29% busy.

**Cost.** Under attack, a forger of a known block's header may go unbanned, and an honest peer that has just sent several stand-ins of live slots has its next header put off for a few seconds.
A burst of true headers is not bounded, beyond two for each slot.

**Not taken.** A higher price: one packet can hold 112 headers and be taken on credit, and a new link has a full bucket. A cache of refused headers: the attacker signs new ones.

**A second reader** found a way round the bound. A header in the node's own name is checked at once, and if that failed the verdict was put off with the rest, so a peer whose share
was spent could repeat a forgery for nothing. A peer now loses that privilege at its first failure, which no honest one has:
`a_forgery_in_the_nodes_own_name_is_not_checked_for_nothing_once_the_bound_is_reached`. The burst of true headers is [N-bounds2](bug-N-bounds2-saved-up-headers.md).
