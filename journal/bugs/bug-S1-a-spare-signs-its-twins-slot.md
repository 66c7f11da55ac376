# S1: a spare signed the slot that its twin had just signed or streamed

**Found by** the test of signing.

**How it showed.** The active process was cut off or killed as it signed. The spare took over within the slot, and signed other bytes.

**Cause.** The leases kept the two apart in time, and a slot outlasts them. No peer had seen the first signature.

**Fix.** A process that has met a twin signs only the slots that [votes](../votes-for-slots.md) give to its links.

**Tests.** `a_takeover_refuses_the_slots_…` in `crates/signing/tests/signer/takeovers.rs`, and the model check.

**Cost.** By the clock, a takeover loses the current slot and the next, or 3 s of slots. With told slots it loses the current one.
