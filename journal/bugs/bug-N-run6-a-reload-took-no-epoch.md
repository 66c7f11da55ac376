# N-run6: a reload took no epoch if the roster also raised `max_block_bytes`

**Found by** a tester.

**How it showed.** An operator raised the limit, to take effect at the next restart, and later added an epoch. SIGHUP logged an error and took nothing, and the node was outvoted when the epoch began.

**Cause.** A reload refused any roster with other settings.

**Fix.** The limit is left out of that comparison, and the log says that it waits for a restart. Any other difference may mean another network's roster, and epochs cannot be taken back, so that is still refused. docs/operating.md now says so.

**Test.** `a_reload_takes_new_epochs_beside_a_raised_limit_on_blocks` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
