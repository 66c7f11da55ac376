# N-narrow3: a backlog hides mute providers

**Who found it.** The test below, once changes elsewhere had shifted the simulator's draws.

**How it showed.** One node had 20 blocks late, by up to 0.8 s. It kept two lying providers for about 2 s.

**Cause.** The wait before a mute provider is blamed began again whenever the block was queued, which in a backlog is all the time.

**Fix.** In a backlog it counts from the header. No block is late, and the slowest takes 1.74 s. Blaming a single mute provider as well was tried, and left 24 late.

**Test.** `overload::a_node_whose_providers_mostly_withhold_does_not_take_that_for_a_backlog`, which failed before. It now has seed 2, since seed 1 is [expected to fail](bug-C205-a-slow-validator-behind-withholders.md).

**Cost.** An honest provider that sends nothing of any block during a backlog is left sooner.
