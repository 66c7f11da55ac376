# L50: a drain gave up a supply from before the retention was lowered

**Found by** the test of the fixes to drains.

**How it showed.** A block was supplied under 1,000 retained slots, and all nodes went down to 100. A drain said `safe_to_wipe` at the only copy.

**Cause.** A debt took the claim's slot, and not the slots by which its own retention was longer.

**Fix.** Debts and listings both use `Lease::owed_slot`.

**Tests.** `tests/run --bug L50`.

**Cost.** Such a drain waits until peers can confirm the rest of the term.
