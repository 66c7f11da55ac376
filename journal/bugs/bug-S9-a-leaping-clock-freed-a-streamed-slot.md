# S9: a clock that leapt and returned freed a streamed slot

**Found by** the test of leads.

**How it showed.** The node signed a second stream in the slot, and a reader of the first was told `contradicted`.

**Cause.** The node forgot a stream once its slot was not live, while the guard still allowed any root there.

**Fix.** A stream's slot is forgotten only once the guard refuses it.

**Tests.** `a_clock_that_leaps_and_returns_…` in `crates/node/tests/nodes/signing/streams.rs`.

**Cost.** None.
