# N-mend8: a guard that was lost again under its node halted a chain with rounds

**Found by** a tester. It came with the fix for [C26](bug-C26-lost-guards-halt-a-chain-with-rounds.md).

**How it showed.** Four validators restarted without `guard`, and a height passed. The file was then deleted under each, and no round of the next height was signed.

**Cause.** When the guard was written again from memory, `rounds` was given the last slot that it refused. After a loss that is eight heights ahead.

**Fix.** It is given the last round that the process knows of, or that the directory now in place has signed. It is also written while the guard is in doubt.
Such a guard also used to ignore what that directory had signed, and now refuses it.

**Tests,** in the lab's `storage/place.rs`: `a_guard_that_is_lost_again_…` and `what_a_directory_that_turns_up_has_signed_…`.

**Cost.** None.

**What is left.** A lost guard refuses the next slot and 8 more, as is promised. Where a height has no more rounds than that, it refuses the whole height. Test: `known_issue_c26_a_lost_guard_leaves_a_round_…`.
