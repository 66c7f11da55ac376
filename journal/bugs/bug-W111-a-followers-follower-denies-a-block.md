# W111: a follower's follower denies a named block that it holds

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** Its upstream said 503, and it said 404.

**The cause.** A follower ruled out a header that was listed, but not vouched for.

**The fix.** A follower rules out only a header that no upstream lists.

**Tests.** `a_follower_does_not_deny_a_header_that_its_upstream_cannot_judge`.

**What it cost.** It says 503 for as long as its upstream does.
