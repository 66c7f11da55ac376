# L75: a wrong clock emptied an archive, though an upstream had the right one

**Found by** the tests of stored data and of followers.

**How it showed.** The archive shared a host with one upstream, and that clock was a day ahead. The other upstream restarted, or answered 0.5 s later. The old blocks were deleted at once.

**Cause.** The archive went by the upstreams that it heard at that instant, caught up or not. Its term had no running time.

**Fix.** The term has a running time. Only upstreams that have caught up raise the slot, and a silent one still holds it back. [The design](../an-archives-term.md) has the rule.

**Test.** `test_an_upstream_with_a_right_clock_guards_the_archive`, and the tests of `view/agreement.rs`.

**Cost.** Blocks stay longer by the archive's downtime. After a start with an upstream down, nothing is deleted for one retention of the network.
