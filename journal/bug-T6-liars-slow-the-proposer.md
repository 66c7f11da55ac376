# T6: colluders pass the promised 2.8 s

**How it showed.** A third that reported thin downlinks, and had talked the proposer's uplink down, made a block take 4.34 s (simulated).

**Cause.** The least rate at which a block opened was its allowance over 6.2 s. At that rate k chunks alone take 3.0 s.

**Fix, in part.** A block opens at no less than its length over 1.8 s, which is just under what the deadline assumes of a link. That seed now takes 3.1 s, and stays among the known issues.
The same floor mends `links/low-estimate-and-few-paths`, of T7: it took 2.6 s, and holds now.

**Cost.** A proposer whose link really needs over 1.8 s for its block now opens too fast, until its readings say so. The margin bounds what that loses.

**What failed.** A floor of 1.7 or 1.4 s gave that seed 2.91 and 2.73 s, but of 8 seeds 2 and 1 still missed 2.8 s, and 1.4 s is above the links that are promised the deadline.
A third that withholds makes a proposer send 1.5 times the need, which is 2.1 s on a link that moves the block in 1.28 s, so any delay beyond 0.7 s misses.
`found-proofless-entries` takes 2.97 s as before: telling an entry's own losses from the uplink's did not move it, and it was not traced.
