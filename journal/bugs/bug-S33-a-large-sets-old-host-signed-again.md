# S33: a large set's old host signed a slot again after a move

**Found by** the test of [releases](../the-keys-own-word.md).

**How it showed.** The new host signed and crashed. The old one returned, and signed that slot too.

**Cause.** A sound disk ignored every witness that named another holder.

**Fix.** It heeds them if they have over a third of the stake that has answered. Fewer could be liars, so a holder that few of its sample know is still missed.

**Test.** `in_a_large_set_an_old_host_heeds_…` in `crates/signing/tests/signer/returns.rs`.

**Cost.** Liars with that share can hold up a start for 22 s.
