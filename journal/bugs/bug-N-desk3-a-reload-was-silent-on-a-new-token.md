# N-desk3: a reload said nothing of a new token or key

**Found by** a tester of the operator's tools.

**How it showed.** After the token's file was replaced, a reload logged only "reloaded the roster", and the old token went on working. `swell doctor` blamed the ports.

**Cause.** A reload compared the config, which has only the files' paths. The doctor took a node that refused it for one that had stopped.

**Fix.** A reload reads both files, and warns that a change takes a restart. The doctor says that the node runs with another token or key.

**Test.** `a_reload_and_the_doctor_say_that_a_new_token_or_key_takes_a_restart` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
