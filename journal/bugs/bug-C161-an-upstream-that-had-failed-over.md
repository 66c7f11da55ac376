# C161: a follower never found an upstream whose first host stood by

**Found by** the test of the operator's tools.

**How it showed.** An unlisted follower dialled the standby at the roster's address again and again, and made no lookup.

**Cause.** The standby finished the handshake and then closed, which was no failed dial.

**Fix.** It closes with a code of its own, which counts as one.

**Test.** `test_an_unlisted_follower_finds_an_upstream_that_has_failed_over`.

**Cost.** None. Both ends need this release.
