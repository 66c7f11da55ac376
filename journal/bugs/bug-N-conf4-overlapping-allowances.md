# N-conf4: a root that is repeated in short slots has several allowances at once

**How it showed.** A proposer with six followers published the same 0.14 MB in eight slots of 1 s. In the last block's 6 s it sent 761 kB at `7a5300d`, against a cap of 556 kB.
Since [N-conf3](bug-N-conf3-followers-of-a-repeated-block.md) was narrowed it sends 876 kB. `702784d` kept the cap in that run, and broke it with sixty such slots. With other bytes in each slot all three hold. All is simulated.

**Cause,** from the code. `shut_twins` spares a slot whose own cap is in force, so each of the proposer's last six slots may still spend its allowance. Only the proposer can bring that about.
Honest followers did not show it with slots of 2 to 6 s. Three that hop between the slots do: against a cap of 1.03 MB they drew 1.76 MB with slots of 5 s, 1.89 MB with 3 s, and 2.41 MB with 1 s.
Three validators that ask under three slots 0.2 s apart drew 1.53 MB. All that was the same, within 2%, before N-conf3 was narrowed. With slots 6.5 s apart the cap holds. A cap lasts 6.2 s, so slots of 6 s overlap by 0.2 s, and that was not tried with such askers.

**What failed.** Each capped slot also counted what went under the root's other slots, and followers got nothing once any one allowance was used up in that way. Seeds and validators were left alone.
That kept the cap against followers, but six of them then share one allowance in 6 s, however short the slots. It ran on 36 scenarios: 24 s of one root in slots of 1, 3 and 6 s, with three or six followers,
which were undisturbed, lost a tenth of their packets, lost their disks, or lied.

| runs that broke | `7a5300d` | now | the attempt |
|---|---|---|---|
| P4 | 3 | 2 | 0 |
| F2 | 21 | 13 | 22 |

In this bug's own scenario P4 held, and all six followers broke F2, at over 13 s. `scenarios/followers/the-proposer-repeats-a-block.toml` broke F2 too, at 13.1 s. Validators could still pass the cap. So it was taken out.

**Open.** One allowance for the root would have to leave each slot its seeds, and must not let an asker under one slot spend what validators need under the next.

**Test.** `scenarios/known-issues/N-conf4-a-block-repeated-in-short-slots.toml`, and two named `known_issue_n_conf4_…`, which are expected to fail.
The scenario has four slots since followers keep repeated bytes: with eight, none still downloads in the last, which is the one that the lab judges.
The eight slots are kept as `scenarios/followers/a-block-repeated-in-eight-short-slots.toml`, which must pass.
