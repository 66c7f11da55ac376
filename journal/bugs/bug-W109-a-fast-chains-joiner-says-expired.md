# W109: a fast chain's joiner calls retained blocks expired

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** It said so 20 s after the block was certified.

**The cause.** As for W108, with headers of over 100 slots ago.

**The fix.** As for W108.

**Tests.** `a_joiner_gives_the_old_sets_headers_and_fetches_none_of_its_blocks`.

**What it cost.** As for W108.
