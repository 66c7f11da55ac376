# W191: a follower denies certified blocks while its upstream gets only short packets

**Found by** the fourth test of the record.

**How it showed.** An upstream got pings and no header from the validators. Over 10 s after a certificate, its ready follower said 404 of the header, and listed the slot as empty. This is W164 one hop further.

**Cause.** `Keeper::end_of_list` has an upstream read the lists of a quorum for its follower only if it is outside the set.

**Fix.** That of [W178](bug-W178-a-denial-behind-nat-just-after-a-cut.md). The follower has its upstream make a [survey](../surveys.md), which does not end, so the follower says "ask again".

**Tests.** Its script, and `a_follower_denies_nothing_before_its_upstream_has_noticed_a_cut`.

**Cost.** That of W178.
