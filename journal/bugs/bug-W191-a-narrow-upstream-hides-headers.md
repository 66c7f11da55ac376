# W191: a follower denies certified blocks while its upstream gets only short packets (open)

**Found by** the fourth test of the record.

**How it showed.** An upstream got pings and no header from the validators. Over 10 s after a certificate, its ready follower said 404 of the header, and listed the slot as empty. This is W164 one hop further.

**Cause.** `Keeper::end_of_list` has an upstream read the lists of a quorum for its follower only if it is outside the set.

**Test.** `tests/bugs/ledgers/a_follower_denies_certified_blocks_while_its_upstream_gets_only_short_packets.py`, which is expected to fail.
