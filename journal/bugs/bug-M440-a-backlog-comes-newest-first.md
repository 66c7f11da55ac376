# M440: a backlog comes newest first

**Who found it.** The test of a restarted validator's backlog, which failed at times, and a reading of the causes.

**How it showed.** At 65% load, the first of 40 missed blocks came last, after 32 s. Earlier ones could expire.

**The cause.** The plan started roots that were asked for together newest first. And blocks that were live at the return kept their fetchers, which left no room for earlier ones to start.

**The fix.** [One order](../one-line-for-old-blocks.md) for the plan and the window. Only the fetches ahead of a root can keep it waiting.

**Tests.** `a_backlog_at_two_thirds_load_comes_in_order`, `roots_that_were_asked_for_together_…` and `test_a_restarted_validators_backlog_comes_…`.

**What it cost.** The last block of a backlog can come a second later.
