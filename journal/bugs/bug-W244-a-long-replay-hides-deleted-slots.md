# W244: a follower that returned during a long replay called deleted slots complete

**Found by** the test of the late fixes.

**How it showed.** The validators restarted, and their chain went on from 240 slots back, with a retention of 100. A follower that returned then had no line for 29 certified blocks. A validator reported them as outages.

**Cause.** A deletion far ahead of the chain counts only if the chain is known to have been 100 slots further. A follower knows that only from its upstream's poll, and discards a poll that is older than its own process. So it took true deletions for those of a false slot.

**Fix.** The node that knows judges. An upstream tells its followers only of true deletions, and with told slots they believe it. `Deletions::true_before` has the rule.

Counting no false deletion in the first place would not do: a false jump that lasts looks true when its blocks go, and disks have such counts already.

**Test.** `tests/run --bug W244`, and `a_follower_that_starts_during_a_replay_…`.

**Cost.** A follower now shares its upstreams' needless outages after a lasting false slot: [W300](bug-W300-outages-after-a-lasting-false-slot.md). If they all run 0.2.0, those last until one is upgraded.
