# W50: a refused reload takes an epoch

**Found by** the test of the operator's tools.

**How it showed.** A reload was refused, and the node kept one of the file's epochs for good.

**Cause.** The comparison gave its first mismatch, so a new epoch hid a later one that differed. Epochs were also checked and taken one by one.

**Fix.** An epoch that differs outranks one that is lacking, and `daemon/epochs.rs` checks all epochs first. A reload that runs out of room takes the earlier ones, and says so.

**Test.** `reloads::a_new_epoch_does_not_hide_a_later_one_that_differs`, `reloads::a_bad_entry_keeps_out_the_epochs_before_it`.

**Cost.** None.
