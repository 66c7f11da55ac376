# N-tail1: a follower never heard of the rounds that its upstream had missed

**Who found it.** A tester, beside the mend of N-more3.

**How it showed.** The upstream was cut off in the middle of a height, and was back just after that had stopped being live. Its follower gave 404 for the later rounds, for good.

**The cause.** An upstream announced only live headers. The follower had not been away and saw no empty height, so it took that one for whole.

**The fix.** An upstream announces every retained header that it admits. Those that are not live go eight at a time, while the link has little else on its way.
Reading the code also showed that one upstream could keep the follower asking it for ever, and that a list of over a minute began again. A turn now lasts 10 s at most, and what has been listed of a doubted height is kept.

**Tests.** `it_gets_the_rounds_that_its_upstream_has_heard_of_late` and `an_upstream_whose_list_never_ends_…`, among the follower's.

**What it cost.** An upstream that catches up sends each follower those headers once, at about 5 kB/s.
