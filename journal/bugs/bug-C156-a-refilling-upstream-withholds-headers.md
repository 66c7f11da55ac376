# C156: a ready follower withholds every past header while its upstream refills (open)

**Found by** the test of surveys.

**How it showed.** A follower's only upstream lost its segments, and fetched them again over a slow link. The follower stayed ready, but `/header` of a block that it held gave 503 after 12 s. The upstream gave that header, and so did the follower before surveys.

**Cause.** A past slot's header waits for a [survey](../surveys.md), and an upstream ends no list for a follower while it awaits any block.

**Script.** `tests/bugs/surveys/a_ready_follower_withholds_every_past_header_while_its_upstream_refills.py`
