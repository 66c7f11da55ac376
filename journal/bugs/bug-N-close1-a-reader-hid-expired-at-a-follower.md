# N-close1: one reader of old blocks hid every expired at a follower

**Who found it.** A tester, in a mend of [N-reach3](bug-N-reach3-expired-in-a-backlog-or-a-hop-further.md).

**How it showed.** While one client read old blocks, a get of a block that nobody had, with a slot long past, gave `catching_up` every time.

**The cause.** That mend took every awaited root to be waiting behind the one that gained, though the upstreams had been asked for it and had nothing.

**The fix.** It was undone. Only a root that an upstream has shown counts as waiting.

**Test.** `a_block_that_no_upstream_shows_is_expired_though_another_old_one_is_coming`, in `follower/tests.rs`.

**What it cost.** Nothing: N-reach3's backlog has since been mended another way.
