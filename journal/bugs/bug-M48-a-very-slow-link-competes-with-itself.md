# M48: a very slow link competes with its own first pieces

**Found by** `links/a-small-block-from-a-very-slow-uplink`, after other timing moved this older defect onto its seed.

**How it showed.** A proposer with 0.7 Mbps offered its link twice its rate, lost its allowance to its own router, and its block took 6.4 s.

**Cause.** A queue of 25 ms in front of a flow's first five pieces is taken for another flow's. At that rate, two pieces make such a queue.

**Fix.** The queue must also be longer than those five pieces take. That changes nothing above 2.4 Mbps.

**Tests.** That scenario, which failed on 4 seeds of 16 and fails on 1, and `a_very_slow_link_does_not_compete_…`.

**Cost.** Such a link yields to another flow's queue if that is shorter than five packets.
