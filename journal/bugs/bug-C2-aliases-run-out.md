# C2: one validator aborts all the others by using up their aliases

**How it showed.** A validator that had had 415 rounds within the live heights announced 160 empty blobs for each, and three honest nodes died
with "there are fewer records than aliases". A node with 67,200 blocks on its disk died in the same way at every start.

**The cause.** Every block and blob held one of 65,536 aliases for as long as it was known. Blobs were bounded for each slot and not in all, a start
restored blocks with no bound, and `take_alias` asserted that one was free.

**The fix.**

- Blobs are taken and kept only for *near* slots (`Membership::is_near`): the first round of each live height, and the rounds beside the last eight that began.
  With the shortest slots that is under 14,000 blobs of items and 1,300 recipes, however many rounds a height has. They leave as rounds pass, and not only heights.
- A record needs an alias only while its block moves. Once 56,000 are taken, those that were given longest ago come back, but for blocks that are in memory, are being sent to a follower,
  are awaited or are under a cap (`catalog/room.rs`). Such a record gets a new alias when it is next asked for. So all custody is still served.
- A peer may still know an alias as the old block's, and would ban this node for a piece that overtook the new Announce. So on a link where such an alias was announced, pieces wait for that Announce's acknowledgement.
- `take_alias` asserts nothing, and memory refuses a block with no alias.

**Tests.** In `swarm/tests/bounds.rs`: `blobs_of_many_rounds_do_not_use_up_the_aliases`, `blobs_leave_as_the_rounds_of_one_height_pass`,
`no_piece_overtakes_the_news_that_its_alias_has_passed_from_a_retained_block_to_its_own` and
`a_disk_with_more_blocks_than_aliases_is_restored_and_served_and_live_blocks_still_come`.

**Cost.** Nothing without rounds. With them, a node that is over 16 rounds from a proposer takes its block without its recipe, and items that come over eight rounds late
are dropped. A block that gives its alias back loses its count of bytes sent, and the alias's next block may wait a round trip on some links. No format or message changes.

**Not taken.** One cap on all blobs: the liar then fills it, and honest proposers get no recipe through. Restoring only 54,000 blocks: the rest were acknowledged.

**A second reader** tried what follows once peers make the free aliases go round, by asking for old blocks. Three things broke, and are mended.

- A follower kept a request under an alias that had passed to another block, and banned its honest upstream. It now goes by the latest Announce:
  `an_upstream_is_not_blamed_when_its_alias_passes_to_another_block`, `a_block_that_is_asked_for_comes_under_its_upstreams_new_alias`. An older follower still does as before.
- The aliases of blobs, loans and expired blocks were reused with no wait, though a peer that lags still has those. They now wait too, but only while over 47,800 are taken,
  or every block on an old link would: `no_piece_overtakes_the_news_that_its_alias_has_passed_from_a_blob_to_its_own`.
- A node that took an alias back forgot what its peers call that block. A holder that had kept it in memory did not announce it again, so its pieces were dropped.
  The last 256 such names of each peer are now kept: `a_holder_need_not_announce_a_block_again_that_has_given_its_alias_back_here`.
