# K8: a node that restarts beside its spare serves nothing that it has confirmed

**Who found it.** The test of signing.

**How it showed.** The node was up and listed its chunks, and every validator said *missing*.

**The cause.** A process on standby gives up all its links, whatever it owes.

**The fix.** It already keeps connections to four peers, to hear its twin through. Such a peer asks it for each block that is looked for, pulls and checks the chunks, and takes over the term as in a drain. No link changes hands.

**Tests.** `a_node_that_returns_as_the_spare_serves_what_it_has_confirmed`.

**What it cost.** Five messages in wire version 4. A pull moves 128 KiB in a round trip. Only whole blocks go this way, and not a lane alone.
