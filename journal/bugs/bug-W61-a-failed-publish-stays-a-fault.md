# W61: one failed publish left a fault until the next turn

**Who found it.** The test of the disk.

**How it showed.** Syncs failed for half a second. After 140 saved blocks the status still said to replace the disk.

**Cause.** Nothing tried the guard again.

**Fix.** The store's retry probes the guard.

**Tests.** `the_fault_of_a_failed_reservation_ends_when_the_disk_works_again`.

**Cost.** A sync each second while the fault lasts.
