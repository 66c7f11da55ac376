# C120: a power cut cost a validator 22 s

**Found by** a review of the known issues.

**How it showed.** After a reboot a node signed nothing for 22 s, though it had its disk. Grants caused this.

**Cause.** A reboot looked like a snapshot on another host, whose original may still have a lease.

**Fix.** The disk names the machine by its hardware, and its boot. Another boot of that machine shows that the holder has ended.

**Test.** `only_a_reboot_of_the_same_machine_…` in `crates/signing/tests/signer`.

**Cost.** A machine that shows no UUID and no network card of its own still waits, as do most containers.
