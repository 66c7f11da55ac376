# N-call9: `status --wait-ready` outlasted its limit by 30 s

**Found by** a tester of the clients.

**How it showed.** With a limit of 2 s it waited 32 s for a paused node, and then advised starting it.

**Cause.** The limit was looked at only between calls, and each call had 30 s.

**Fix.** A call has the time that is left, and 2 s at least. A timeout has advice of its own.

**Test.** `a_wait_for_readiness_ends_in_its_time_though_the_node_says_nothing` in `crates/swell/tests/cli/clients.rs`.

**Cost.** None.
