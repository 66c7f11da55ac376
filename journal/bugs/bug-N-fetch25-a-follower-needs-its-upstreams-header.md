# N-fetch25: a follower got only blocks of which an upstream had a header

**Who found it.** Reading the code, and then a tester (N-use1).

**How it showed.** A ready follower said *missing* for good of a block that was supplied to another validator, or of a round that its upstream had missed. It did so too of a retained block over its own `max_block_bytes`.

**The cause.** A validator searched for a follower only if it knew the root, since a stand-in would have taken room on its disk. And a block over the limit needed the word of a third of the stake, which a follower cannot weigh.

**The fix.** An unknown root is an [errand](bug-M17-holders-behind-nat.md): the upstream asks its links, and through carriers the rest, and holds the block as a loan. A follower has no vote, so it takes a block of any size that its own client asks for, though not one that only its own followers do.

**Tests.** `a_follower_gets_a_block_of_which_its_upstream_has_no_header_and_that_keeps_nothing` and `a_block_over_its_limit_is_taken_only_for_its_own_client`.

**What it cost.** Followers share the 128 questions a second of all errands. A follower's client can have it hold 256 MiB for a root, if an upstream has such a block.
