# N-close3: with a long retention, a cut-off upstream's follower still called headers missing

**Who found it.** A tester, in the fix of [N-reach5](bug-N-reach5-a-cut-off-upstreams-follower-calls-headers-missing.md).

**How it showed.** With 4,200 slots retained, the follower gave 404 for a certified header on 47 of 80 tries, while its upstream gave 503.

**The cause.** It looks at 4,096 heights at a time. A window in which every height had a block needed no question, and that passed for the upstream's word that it had listed all.

**The fix.** An upstream that has said that it may lack headers is asked about every window, until it says otherwise.

**Test.** `a_window_that_has_all_its_blocks_…`, in `follower/gaps.rs`.

**What it cost.** One more question in 2 s, during a cut.
