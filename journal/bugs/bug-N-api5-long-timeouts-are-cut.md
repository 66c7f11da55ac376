# N-api5: a timeout of over ten minutes is cut in silence

**Who found it.** A tester.

**How it showed.** `swell get --timeout-ms 900000` said *missing* after ten minutes, of a block that came within its timeout.

**The cause.** Every timeout was cut to 600 s, so that a connection with a waiting request never seemed idle.

**The fix.** A connection is not idle while a request with the token waits, and timeouts are cut only at ten years.

**Tests.** `a_timeout_of_over_ten_minutes_is_not_cut_short`.

**What it cost.** Nothing. A waiting connection can still be displaced.
