# C156: a ready follower withholds every past header while its upstream refills

**Found by** the test of surveys.

**How it showed.** A follower's only upstream lost its segments, and fetched them again over a slow link. The follower stayed ready, but `/header` of a block that it held gave 503 after 12 s. The upstream gave that header, and so did the follower before surveys.

**Cause.** A past slot's header waits for a [survey](../surveys.md), and an upstream ends no list for a follower while it awaits any block.

**Fix.** While an upstream says that it cannot end its list, a follower gives a header that it has without a survey. It still denies none.

**Tests.** Its script, and `a_follower_gives_a_past_header_while_its_upstream_refills`.

**Cost.** If that upstream is also cut off, or lies, the header can be a root's older one, as it could before surveys.
