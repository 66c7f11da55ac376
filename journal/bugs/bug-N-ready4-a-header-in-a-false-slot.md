# N-ready4: a header that was set aside in a false slot never reached the disk

**How it showed.** Scripted. A peer whose slot was far ahead fetched a block of the true slot under a stand-in. After a restart in the right slot it vouched for the proposer without showing it the header.
The same befell a header that came just before the jump.

**Cause.** Only headers of recent slots were written.

**Fix.** That of [N-ready3](bug-N-ready3-a-jump-empties-the-headers-set-aside.md)'s remainder: a header is written whatever its slot.

**Test.** `a_header_that_comes_in_a_false_slot_…` in `swarm/tests/readiness.rs`.

**Cost.** An expired block that is fetched by its signed header costs a write and a sync of `aside`.
