# N-wake3: late headers were lost with a follower's link

**Who found it.** A tester, in the mend of N-tail1.

**How it showed.** An upstream was cut off for 54 heights, and restarted six seconds after it was back. Its follower gave 404 for a fifth of the certified rounds, for good.

**The cause.** The upstream had said that it had listed all while it had only each height's last round. The others were announced to the seats of that moment alone.

**The fix.** That of [N-tail6](bug-N-tail6-a-validator-called-headers-missing-after-a-cut.md): it does not say so while headers of the cut are coming, so the follower goes on doubting those heights.

**Tests.** N-tail6's, and `it_asks_again_for_what_its_upstream_had_only_half_of`, in `follower/tests/rounds.rs`.

**What it cost.** Nothing more.
