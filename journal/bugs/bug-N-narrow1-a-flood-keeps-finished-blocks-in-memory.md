# N-narrow1: a flood of requests keeps finished blocks in memory

**Who found it.** The test below, once changes elsewhere had shifted the simulator's draws.

**How it showed.** After 79 s of flood, a node held 3.05 MB, of which 2.08 MB were three old blocks with all their parity.

**Cause.** An old block left memory only when idle, and each request renewed its stay.

**Fix.** A finished block leaves after 60 s if custody can serve k of its chunks. Askers are then served through the small cache.

**Test.** `incidents::a_longer_flood_takes_no_more_memory`, which failed before.

**Cost.** A request that is open at that moment must be made again.
