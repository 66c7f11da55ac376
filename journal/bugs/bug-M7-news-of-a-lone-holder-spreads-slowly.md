# M7: after a joint wipe, news of a lone holder's block can take 15 s to spread

**Open.**

**Found by** the scenario `M7-a-lone-asker-among-leeches.toml`.

**How it showed.** Of 135 validators, 44 are hostile, and all but one have their disks emptied at once. Seven seconds after that one was back, 53 had acknowledged custody, and the rest took 11 s more. Three ready nodes called the header *missing* meanwhile.

**Cause.** Not found.

**Is it a regression?** On this seed, yes: before the claims, 133 had acknowledged by then. On seeds 1, 2 and 3 the present build has 133 too, as release 0.2.0 has on seeds 1 and 2. So it may be a rare draw, or a rare effect of the claims.

**Test.** That scenario is expected to fail. `attacks/a-lone-asker-among-leeches.toml` has that attack on seed 2, and must break nothing.
