# N-conf4: a root that is repeated in short slots has several allowances at once

**How it showed.** A proposer with six followers published the same 0.14 MB in eight slots of 1 s. In the last block's 6 s it sent 761 kB at `7a5300d`, against a cap of 556 kB.
Since [N-conf3](bug-N-conf3-followers-of-a-repeated-block.md) was narrowed it sends 876 kB. `702784d` kept the cap in that run, and broke it with sixty such slots. With other bytes in each slot all three hold. All is simulated.

**Cause,** from the code. `shut_twins` spares a slot whose own cap is in force, so each of the proposer's last six slots may still spend its allowance. Only the proposer can bring that about.
It did not show with slots of 2 to 6 s.

**Open.** No mend has been tried. One allowance for the root would have to leave each slot its seeds, and would make N-conf3's waits longer.

**Test.** `scenarios/known-issues/N-conf4-a-block-repeated-in-short-slots.toml`, which is expected to fail.
