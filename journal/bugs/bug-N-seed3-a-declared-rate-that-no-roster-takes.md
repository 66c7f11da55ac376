# N-seed3: the lab drew a declared rate that no roster takes

**How it showed.** Seed 7410101 of the search panicked with `BadRate(0)`, before any node ran.

**Cause.** A slow uplink, divided by its asymmetry and then declared at a fraction of that, came to under 0.1 Mbps. A roster takes that for a mistake. Any scenario with such rates did the same.

**Fix.** The lab writes the nearest rate that a roster takes. The true link is as drawn. That seed now runs, and breaks nothing.

**Test.** `a_declared_rate_that_no_roster_takes_…`.

**Cost.** None. Every roster that was accepted is unchanged.
