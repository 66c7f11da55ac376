# S70: a release leaves out a signed slot

**Found by** the test of S48's fix. Release 0.2.0 has it too.

**How it showed.** A key signed while cut off, crashed, restarted, and was stopped cleanly. Its successor signed that slot again. The restarted node was replaying from over a retention earlier, or had a slow clock, or had also signed a false slot, or an early block of the next height.

**Cause.** A release is made from the last signed slot alone. If that seemed false it was left out, and an early block hid the rounds before it. The successor still inherited all marks.

**Fix.** A release that may leave out a signed slot names no process, so all marks and guesses stand.

**Test.** `tests/regressions/signing/test_far_slots_in_releases.py`.

**Cost.** After such a stop, another disk waits up to 22 s and loses the claimed slots, as after a crash.
