# N-late7: a follower's many wishes end all its certificates

**Who found it.** The test of the fixes for late blocks.

**How it showed.** Of 600 certificates that were wanted at once, 72 came, and then none.

**The cause.** Under the turns of M30, a search queued for its whole lease. So all turns went to first attempts, where two were needed.

**The fix.** Searches that have begun go first, and their first attempts renew a follower's lease.

**Tests.** `a_search_that_has_begun_gets_its_next_attempts_…`.

**What it cost.** A search for a follower can outlast its last wish by a few attempts.
