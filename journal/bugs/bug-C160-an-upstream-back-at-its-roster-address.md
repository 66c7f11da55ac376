# C160: a follower did not find an upstream that was back at its roster address

**Found by** the test of the operator's tools.

**How it showed.** In a public network it took the withdrawal of the address record, and had no link after 30 s.

**Cause.** Only an answered probe led to a prompt dial, and a withdrawal has no address to probe.

**Fix.** A lost key is dialled at once when its new record has no unproven address.

**Test.** `test_a_follower_finds_an_upstream_that_is_back_at_its_roster_address`.

**Cost.** None.
