# N-ops10: the API stood still while a long roster was reloaded

**Found by** a tester.

**How it showed.** With 500 epochs of 1,000 validators, a get with a timeout of 0.1 s took 2 s.

**Cause.** The roster was read and fingerprinted on the one thread that serves the API.

**Fix.** That is done on a thread of its own.

**Test.** `the_api_answers_while_a_reload_reads_the_roster` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
