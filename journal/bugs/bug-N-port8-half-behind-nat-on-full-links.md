# N-port8: with half behind NAT, links with nothing to spare miss the 2 s (open)

**Who found it.** A tester.

**How it showed.** 16 validators had 10 Mbps, and eight had no address. Those took 2.2 to 2.4 s for 2 MB, where all took 1.76 s with addresses. The operator's guide said that it cost nothing.

**The cause** (not traced further). Only those with addresses can feed the others, and they feed each other too. The busiest uplink carried 1.76 times what the median did (simulated), and each has only a quarter to spare.

**Tried, and left off.** A validator with an address counted a provider that has one too as 100 or 1,000 ms dearer, where uplink is scarce. So it drew on those behind NAT.
Over six seeds the late pairs fell from 190 of 360 to 131 and 97. But the slowest still took over 2.3 s on every seed, where they had taken 2.4 to 2.6 s (simulated). The rest was not traced. The guide gives the cost.

**Test.** `known-issues/N-port8-half-behind-nat-on-full-links.toml`, which is expected to fail.
