# N-rates1: checking a disputed rate passed the budget for padding

**How it showed.** Once other fixes had changed the simulator's draws, `after_the_warm_up_padding_takes_at_most_a_hundredth_of_any_link_in_any_minute` failed: one validator spent 1.48% of a minute.

**Cause.** A block made its uplink seem to have fallen by a quarter. The train that checked this found the rate of the last probe again, within 1%, and was
still followed by a confirming train of twice its length. That took 0.48% of a minute, on top of a routine probe and the help that it gave to others.

**Fix.** A check that fills the link, with a queue, at the rate that was proven before needs no confirmation. The estimate returns to that rate and no higher.

**Test.** That one, which failed before, and `a_check_that_finds_the_proven_rate_again_takes_one_train`.

**Cost.** None was measured. The budgets are still averages, so another rare minute can pass 1%.

**What failed.** Nothing else was tried.
