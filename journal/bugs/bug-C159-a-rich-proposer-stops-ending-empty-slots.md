# C159: a rich proposer stops ending its empty slots while peers are down

**Found by** the test of the late fixes.

**How it showed.** The proposer had 40% of the stake, and its only live peer 30%. A reader of an empty slot at the proposer was told *missing*. At the peer it was told *abandoned*.

**Cause.** Since the fix of C152, `has_jumped` withholds the proposer's word if `View::proven` is a quarter of a retention behind. That stands still unless the peers that answer hold over a third by themselves.

**Fix.** The slot counts as a jump only if no peer at all has named one near it. A liar gains nothing, since its question already has the slot passed.

**Test.** Its script, and `a_proposer_whose_live_peers_hold_only_a_third_passes_slots_for_its_own_reader`.

**Cost.** None.
