# S51: a key that moves to etcd forgets its second guard file

**Found by** the test against etcd and field reports.

**How it showed.** After a lost directory, `swell guard init` gave a floor below a slot that the second file had, and the node signed it again. From a shell, `init` did not find the file of a node that systemd ran.

**Cause.** The default floor came from the data directory alone, and a guarded node never opened the second file. Only a variable of systemd's named its folder.

**Fix.** `init` and every start read the key's file in each folder that can have been chosen. Its slots raise the floor, and stay refused under any guard.

**Test.** `test_a_key_that_moves_to_etcd_…` and `test_init_finds_…` in `tests/regressions/signing/test_both_guard_files.py`, and those of `guards/floor.rs`.

**Cost.** None.
