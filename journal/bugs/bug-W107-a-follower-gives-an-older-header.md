# W107: a follower gives a root's older header while an upstream is down

**Who found it.** The test that checks a record of clients' requests.

**How it showed.** The same bytes had been certified in a later slot, whose proposer the follower was not told.

**The cause.** A header that could not be judged mattered only if the root had no other.

**The fix.** It now withholds an older one too. At a follower it does not if an upstream with no doubt omits it, or one liar could withhold every header.

**Tests.** `a_follower_gives_no_older_header_while_it_cannot_judge_a_later_one`.

**What it cost.** 503 until that upstream returns.
