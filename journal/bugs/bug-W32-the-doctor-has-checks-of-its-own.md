# W32: `doctor` passed settings that stop a start, and failed a sound validator

**Found by** a tester.

**How it showed.** It exited with 0 for six settings that `swell run` refuses. And it failed a validator that had joined through `POST /v1/epochs`, with advice that brought on [L14](bug-L14-a-later-epoch-hides-a-confirmed-set.md).

**Cause.** It had its own copies of some of a start's checks, and went by the roster file alone.

**Fix.** A start's checks are `Builder::check`, which the doctor calls in place of its copies. It also sees whether the API and the monitor can both listen.
It merges the data directory's sets with the file's, as a start does, and so reports a conflict before the restart that would meet it.

**Tests.** `the_doctor_fails_what_a_start_refuses` and `the_doctor_goes_by_the_sets_that_the_chain_has_given` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
