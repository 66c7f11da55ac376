# N-more1: a small block from behind NAT waited for a backlog from another holder

**Who found it.** A tester, in the fix of [N-carry1](bug-N-carry1-carriers-choke-the-holder.md).

**How it showed.** A validator behind NAT waited for twelve blocks of 4 MB from a slow holder, and then asked for 20 kB that a third had. That took 38 s, or over 45.
With one large block, it took up to 41 s if the small one's holder was linked to only one of the possible carriers.

**The cause.** While anything came, all roots stayed with one carrier, which was sent only the oldest four and fetched two at a time, whoever held them.
The asker could not tell a root that waited its turn from one that the carrier had not found.

**The fix.** A carrier counts its two fetches for each holder, and repeats Carrying to the asker for a root that it is fetching or that waits for its holder.
Only such roots stand in the line of four. Every new root is sent once, and the newest early. One that a busy carrier is silent about goes to a second team of carriers, which changes every 1.5 s while it brings nothing.
The two cases now take 2 s, and 3 to 7 s (real).

**Tests.** `a_root_behind_a_backlog_is_sent_at_once_…` and the two after it, in `swarm/tests/errands.rs`.

**What it cost.** Four small messages a second for each such errand, and two carriers may share a holder's uplink. If both teams bring something slowly, a root that neither finds still waits for one to change, after 6 to 48 s.
