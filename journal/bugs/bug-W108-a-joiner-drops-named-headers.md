# W108: a joiner denies or withholds the old set's named blocks (also W129)

**Who found it.** The test that checks a record of clients' requests. The test of the operator's tools found it after a restart.

**How it showed.** It gave 404 while the slot was live, and then 503 for a retention.

**The cause.** A node dropped every listed header of a set that it was not in.

**The fix.** It keeps the header, under a claim that makes no chunk owed.

**Tests.** `a_joiner_gives_the_old_sets_headers_and_fetches_none_of_its_blocks`.

**What it cost.** Memory for those headers.
