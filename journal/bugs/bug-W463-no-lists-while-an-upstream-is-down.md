# W463: a follower listed no past slot while an upstream was down

**Found by** the tests of followers' lists.

**How it showed.** A follower that had not been told a slot's proposer said "ask again" for that slot for as long as any upstream was down.

**Cause.** It accepted such a header only if all upstreams listed it, since all but one may lie.

**Fix.** After 2 s it fetches the block's certificate, which shows that an honest validator has accepted the header. To go by most upstreams would have been shorter, but two liars of three could then name a false proposer.

**Test.** `test_a_follower_lists_past_slots_while_an_upstream_is_down`.

**Cost.** Its upstreams gather up to 32 certificates a second for it, within their budget for followers. A block with no certificate stays unjudged, and is asked for every 32 s.
