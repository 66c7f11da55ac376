# N-more4: a follower of 702784d counted its own replay

**Who found it.** A tester, in the mend of N-age6.

**How it showed.** All validators stood at slot 401. The follower's chain replayed from 2, and a confirmed supply was deleted at 133.

**The cause.** Such an upstream tells no slot. Its greeting was taken for the word that the chain is at slot 0, which backed whatever the follower was told.

**The fix.** The special case is gone: a follower counts heights only on a validator's Standing.

**Tests.** `upstreams_of_an_earlier_release_back_no_height_for_a_follower_or_for_its_own`, in `follower/tests.rs`.

**What it cost.** Disk, while all its upstreams run an earlier release: [N-age6](bug-N-age6-nothing-is-deleted-in-a-mixed-network.md).
