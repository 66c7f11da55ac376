# N-port8: with half behind NAT, links with nothing to spare miss the 2 s (open)

**Who found it.** A tester.

**How it showed.** 16 validators had 10 Mbps, and eight had no address. Those took 2.2 to 2.4 s for 2 MB, where all took 1.76 s with addresses. The operator's guide said that it cost nothing.

**The cause** (not traced further). Only those with addresses can feed the others, and they feed each other too. The busiest uplink carried 1.76 times what the median did (simulated), and each has only a quarter to spare.

**Not mended.** It would take another rule for choosing providers, which was not tried. The guide now gives the cost.

**Test.** `known-issues/N-port8-half-behind-nat-on-full-links.toml`, which is expected to fail.
