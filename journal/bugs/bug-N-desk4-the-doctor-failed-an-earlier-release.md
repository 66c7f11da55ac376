# N-desk4: the doctor failed a sound node of an earlier release

**Found by** a tester of the operator's tools.

**How it showed.** With 100 slots of 6 s retained, the new `swell doctor` said that a running node of `1192605` had other settings than its roster.

**Cause.** A retention that is set differs from the default even if their numbers are equal. That had been put into the settings' fingerprint, which so differed from the earlier releases'.

**Fix.** The fingerprint is theirs again. The status says apart whether the retention is set, and that is compared only if it is there.

**Test.** `the_fingerprints_of_an_earlier_release_match_a_retention_that_has_the_defaults_number` in `crates/swell/tests/cli/sets.rs`.

**Cost.** The status has one more field, `roster.retention_is_set`.
