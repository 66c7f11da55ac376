# N-ops3: a reload on a full disk took no epoch

**Found by** a tester.

**How it showed.** The node was outvoted when the epoch began, and stayed so once the disk had room.

**Cause.** The reload first gave the current epoch again, and ended when that could not be written. Nothing tried again.

**Fix.** It gives every epoch, and then reports that they are not on disk. The node tries every second to write them.

**Test.** `a_reload_takes_every_epoch_though_the_disk_takes_none` in `crates/swell/tests/cli/sets.rs`.

**Cost.** None.
