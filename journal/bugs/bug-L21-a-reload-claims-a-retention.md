# L21: a reload reported a retention that the node did not run with

**Found by** a tester.

**How it showed.** `retained_slots = 100` was taken out of the roster, so that a fast chain's blocks would have their ten minutes. The log said "reloaded the roster", `doctor` found no difference, and custody went after 9 s.

**Cause.** The fingerprint of the settings had the number of slots, and not whether it was set. Only a retention that is not set has the ten minutes.

**Fix.** The fingerprint says so where the number is the default's, which is the only case in doubt. The reload then fails and asks for a restart, as does `doctor`. A reload also warns if the config file has changed.

**Test.** `a_reload_says_which_changes_it_has_not_taken` in `crates/swell/tests/cli/sets.rs`.

**Cost.** With such a roster, `doctor` of one release reports other settings at a node of the other. Peers compare the number alone, as before: each keeps its own promise, and an upgrade must not set them apart.
