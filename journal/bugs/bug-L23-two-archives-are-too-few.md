# L23: the CometBFT example loses payloads while its two archives are down

**Who found it.** A tester.

**How it showed.** Validators 0 and 1 of seven were down for 110 heights, with 100 retained. The payloads that were decided meanwhile were then on no disk.

**The cause.** Only those two kept archives. They also never read or checked their own, and did not serve it during a replay.

**The fix.** Every validator keeps each payload before it executes it. A height passes only after over two thirds have executed the last, so they have it before Swell lets it go. Each file has a checksum. A replay reads the archive first, it is served from the start, and a damaged file is fetched again.

**Tests.** `TestEveryValidatorKeepsEachDecidedPayloadAndRepairsADamagedOne`.

**What it cost.** Every validator's disk grows with the chain, and a height takes two more synced files.
