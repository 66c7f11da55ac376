# C162: a number in `other_followers` kept newcomers out of a public network

**Found by** the test of followers.

**How it showed.** With two places at each validator, three of ten followers took them all. The others had no source after 50 s, though the three had room.

**Cause.** Places for brief visits were kept only if no number was given, so a full node referred nobody.

**Fix.** A quarter of any number over one is for brief visits.

**Test.** `test_a_newcomer_to_a_public_network_gets_in_while_relays_have_room`, `a_public_node_keeps_some_of_any_number_of_places_for_brief_visits`.

**Cost.** So many fewer strangers have lasting places.
