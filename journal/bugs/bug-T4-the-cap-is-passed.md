# T4: the proposer's cap is passed

| how it showed | cause | fix | test |
|---|---|---|---|
| One key signed the root again, and drew 10 times the block in 6 s | The allowance belonged to a slot's record | While a root is capped, its other slots send nothing, to validators or followers | `signing_a_root_again_draws_nothing_beside_its_cap` |
| A restarted proposer's probes sent 3.6 MB against 354 kB | Neither its disk nor its peer had the header | The signing guard's last slot puts the cap in force (`Config::last_signed`) | `faults/power-lost-before-the-header-is-saved` |
| The same with a clock 26 s ahead: three times the cap | The clock said that the block was old | No probe leaves for 6.2 s, unless later blocks show that it is | `faults/restart-with-a-clock-ahead` |
| The same with a disk that was rolled back: 1.5 MB for a block of 2 kB | Guard, custody and peers all lacked the block | No probe leaves for 6.2 s if the schedule gives the node a recent turn, unless its disk is new and it knows of no block | `faults/rolled-back-just-after-publishing` |
| With every clock 26 s ahead, askers drew 3.9 times the block | Clocks and peers all said that the block was old | Its last blocks send no piece until they have been on the disk for 6.2 s of running time, which no clock can falsify | `faults/restart-with-every-clock-ahead`, `only_the_age_on_its_disk_ends_…` |
| 4.93 MB against 4.92, in 12 of 20 seeds | The cap fell by 256 kB at 2 MB, and the node knew only a lower bound on the length | The extra fades evenly, so the cap never falls | `items/unused-items-pass-2-mb` |

All the scenarios but the rolled-back disk were run on 20 seeds, and hold.

**Cost.** If an honest proposer repeats a root within 6.2 s, the first proposer relays none of the second block. A node that restarts around its turn, or with no block later than its own last,
measures its link 6.2 s later.

A proposer that stops within 6.2 s of a block holds that block for the rest of them when it returns, however much later. That delays the block only if nobody else has it.

**What is assumed.** Handshakes and probes are held too, until later blocks show that the last is old. So a chain whose clocks all leap, and which goes on at once, lifts that part of the limit.
Holding them regardless would slow the return of nearly every node of a small network.

**What is left.** A proposer that has lost its disk lifts its limit on handshakes after three answers, which may be liars'. An honest answer need not have the header either, so the only sure rule is
to limit every node that has no disk for 6 s. That would slow the start of every network whose chain tells the slots, and `known_issue_t4_liars_that_…` shows what is left.

**What failed.** A narrower rule was built: a node with an empty disk and no `key.unused` keeps the limit until over a third of the stake has answered, so that one answer is honest. But the limit allows about three
handshakes a second, and signing needs two thirds. With its disk emptied 4 s before its turn, a proposer among 64 signed 4.6 s late, and one among 120 never did; without the rule both signed at once (simulated, with a clock and with told slots).
The node cannot tell that case from the one in which it has just published, so it must either pass the cap there or lose blocks here. It was taken out.

**A second reader** published one root in two of a proposer's own slots, 5 s apart. Once the first slot's window had ended, an asker drew under that slot, and the proposer sent 4.2 times the block
in the second's 6 s (scripted). The earlier slot is now shut too, after one piece, which costs its askers the rest of that window. Test: `a_root_that_its_proposer_repeats_is_capped_under_the_earlier_slot_too`.
With four nodes restarted 5 s before two of them proposed, with disks kept or emptied, blocks took 1.6 s as before (simulated).
