# N-list1: a peer's late word kept expired blocks listed

**How it showed.** The conformance trial `chaos`, with slots of 100 ms and more reads near the end of the retention, broke check 5c on an overloaded machine. For seconds on end, one node listed blocks at ages of 121 and 125.
They were still on its disk and served.

**Cause.** A node lists an expired slot while any peer's clock retains it (L11). It takes a peer's slot from its last Synced, and counts on from when that was read. An answer that is held up, by a pause of either process or a
busy machine, makes the peer's clock seem behind by that long. A trace of real nodes showed words that were up to 82 slots late, and each node that broke the check had been given one. The error lasted until that peer was asked again, which is by lot, one peer in 1.5 s.

**Fix.** Where slots follow the clock and last 0.6 s at most, a peer whose word is over four heights behind is asked once more. A word is still replaced only by a later one of the same peer, so no owed block is left out.

**Tests.** In `swarm/tests/leases.rs`: `with_short_slots_a_word_that_was_held_up_…`, `with_short_slots_slow_peers_keep_a_block_listed_…` and `a_peer_that_always_names_an_early_slot_…`.

In five pairs of runs of that trial, with kills and pauses, 94 of 1,290 reads broke the check without the fix, and 1 of 1,491 with it. That one's peer was paused, and could not answer again.

**Cost.** One short Sync for each such word, so a peer that is really behind, or says so, is asked twice as often. With longer slots nothing changes.

**What is left.** The late word stands until the second answer, and for good if the peer has gone or that answer is late too. Test: `known_issue_n_list1_…`.
To count from the question, or to forget the word of a peer that has gone, would leave out owed blocks at a node whose clock is ahead: it sees just the same from a slow peer, or from one that then stops.
