# W237: the feed of a validator that has left is idle for ever

**Found by** the test of the feed and the clients.

**How it showed.** Once no peer admitted the validator, its feed and its follower's sent only `idle`.

**Cause.** An outage was made only on a return, and only a get gave `left_set`.

**Fix.** The leaver's feed ends with `left_set`, and `swell follow` exits. Its follower reports the slots as they expire.

**Test.** `tests/run --bug W237`.

**Cost.** None.
