# C202: among 12 or more, a restarted validator's feed never gives the blocks of its downtime

**Found by** the record of the core.

**How it showed.** They stayed `missing` gaps until a client asked for them. Among 16 with rolling wipes, 1,778 of 2,407 never came.

**Cause.** Custody fetches only the validator's lane of a missed block. With one or two lanes that is the whole block, so cases with four validators passed.

**Fix.** While the feed is in use, it [fetches the blocks that it lacks](../a-complete-feed.md#who-fetches-a-gap).

**Test.** `tests/run --bug C202`, and `tests/random/test_indexers.py`.

**Cost.** A validator with a reader downloads and stores its missed blocks whole. Others pay nothing.
