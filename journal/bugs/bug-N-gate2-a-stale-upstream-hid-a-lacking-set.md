# N-gate2: one stale upstream let a stale follower call headers missing

**Who found it.** A tester.

**How it showed.** A follower and one of its two upstreams had missed a validator set. That upstream gave 503 and the other 200, but the follower gave 404 for 25 of 31 certified headers.

**The cause.** It was caught up on the word of one upstream, and not outvoted on that of the other. Any that answered then passed for a source of headers.

**The fix.** An upstream is a source only if it has caught up and goes by the follower's set. With none, an unknown header gives 503. The follower stays ready, as G75 has it, and gets by root work.

**Test.** `it_calls_no_header_missing_while_only_upstreams_that_are_unsure_go_by_its_set`, in `follower/tests.rs`.

**What it cost.** Nothing.
