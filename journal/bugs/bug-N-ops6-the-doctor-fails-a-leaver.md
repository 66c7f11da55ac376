# N-ops6: `doctor` failed a validator that was leaving

**Found by** a tester.

**How it showed.** It exited with 1, and advised adding the key again. With told slots it did so for a stopped validator however far off its removal was.

**Cause.** It looked only at the current and coming sets, and without a clock or a running node it takes the last for the current one.

**Fix.** A key that an earlier set has gets a warning, which says from which slot it is in none.

**Test.** `the_doctor_does_not_fail_a_validator_that_leaves` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
