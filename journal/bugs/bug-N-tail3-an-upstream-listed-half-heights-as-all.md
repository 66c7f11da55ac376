# N-tail3: an upstream that had been cut off listed half heights as all

**Who found it.** A tester, beside the mend of N-more3.

**How it showed.** After its upstream's cut of 30 heights, a follower gave 404 for a third of their certified rounds, for good.

**The cause.** The upstream said that it had listed all as soon as it had a link again, when it had only each height's last round.

**The fix.** It [no longer says so](bug-N-tail6-a-validator-called-headers-missing-after-a-cut.md) while headers of the cut are coming, and it [announces those that come late](bug-N-tail1-an-upstreams-late-headers-were-never-passed-on.md).

**Tests.** Those of N-tail1 and N-tail6.

**What it cost.** Nothing more.
