# C60: a kept call on an idle runtime

**Found by** the test of chains.

**How it showed.** One thread kept a `supply` and left its runtime idle. Another thread's `supply` never returned.

**Cause.** Work that holds a permit ran on the caller's runtime, which nobody drove.

**Fix.** All such work runs on a runtime of the node's own. `swell run` lends the one that it drives anyway.

**Tests.** `a_call_that_is_kept_on_an_idle_runtime_holds_nobody_up`.

**Cost.** An embedded node has one more thread, and those calls cross to it and back.
