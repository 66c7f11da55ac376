# C159: a rich proposer stops ending its empty slots while peers are down (open)

**Found by** the test of the late fixes.

**How it showed.** The proposer had 40% of the stake, and its only live peer 30%. A reader of an empty slot at the proposer was told *missing*. At the peer it was told *abandoned*.

**Cause.** Since the fix of C152, `has_jumped` withholds the proposer's word if `View::proven` is a quarter of a retention behind. That stands still unless the peers that answer hold over a third by themselves.

**Test.** `tests/bugs/mends/a_proposer_with_a_third_stops_ending_empty_slots_while_a_peer_is_down.py`.
