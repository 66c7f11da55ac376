# N-run9: among twelve or more, a joiner or a leaver was never ready

**Found by** a tester.

**How it showed.** A sound validator before its epoch, or after it, said "too few peers answer" with a link to every other. `doctor` and `status --wait-ready` failed, so the rolling restart of docs/operating.md stopped there.

**Cause.** Readiness wants a provider for half of the lanes, and a node outside the current set subscribes to none. With one or two lanes that did not show.

**Fix.** For such a node a live link to any member of a lane is its source.

**Test.** `a_node_that_is_in_no_current_set_is_ready_while_it_is_linked_to_half_of_the_lanes` in `crates/protocol/src/swarm/tests/readiness.rs`.

**Cost.** None.
