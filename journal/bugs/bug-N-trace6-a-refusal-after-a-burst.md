# N-trace6: a proposer's refusal after a burst is taken for a slow link

**Who found it.** A shipped scenario, in CI: `faults/every-holder-slows-and-outages-spoil-the-bursts` missed its 12 s by 0.7 s.

**How it showed.** A burst from the proposer showed that the link was fast. Nothing more came for a second, so the draw ended, and another burst was spent. A node has few.

**The cause.** A proposer whose allowance is spent serves the first request, and then refuses for 3 s while holders say that they may reach the asker. The asker took that silence for its own link's limit.

**The fix.** A draw whose burst has passed waits for a silent proposer, once, for up to 6 s.

**Tests.** That scenario. On 110 seeds of `N-trace4-outages-spoil-the-only-bursts`, 17 missed the 12 s at `1192605`, 36 just before this fix, and 14 with it. On 110 of the first scenario those were 18, 11 and 12, so N-trace4 stays open.

**What it cost.** A node whose link drops all that follows a burst goes on asking the proposer for up to 6 s, and not one.
