# W236: the feed reports an outage of slots that it then gives

**Found by** the record of the core.

**How it showed.** On a chain that outruns its slots, a stop of 15 s gave an outage of slots 6 to 39, and then all their blocks.

**Cause.** The feed took the oldest slot from the count of slots, and left out the ten minutes.

**Fix.** It goes by both terms. A young process cannot tell a slot's age, so on such chains each list now says how far its sender has deleted blocks.

**Test.** `tests/run --bug W236`.

**Cost.** On those chains the last page of a list is a few bytes longer.
