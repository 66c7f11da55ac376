# C25: an early SIGHUP killed the node, and SIGTERM dropped a block that was being encoded

**Found by** a tester.

**How it showed.** A reload just after a start ended the process, with nothing in the log. And a stop during a publish of 16 MB exited at once; the slot had been reserved, so the same bytes were refused after the restart.

**Cause.** The handlers were installed after the roster had been read. The wait at a stop asked only the protocol, which knows a block once it is signed.

**Fix.** `swell run` catches its signals before it reads any file, and heeds them once the node runs. A stop takes no new publish, and waits for those under way as well as for their dispersal, within the same 6 s.

**Tests.** `a_reload_while_a_start_reads_its_files_does_not_kill_the_node` and `a_stop_waits_for_a_block_that_is_being_encoded` in `crates/swell/tests/cli/sets.rs`.

**Cost.** A publish that comes during that wait gets 503.
