# C22: a volume that came back was not used again

**Who found it.** A tester.

**How it showed.** A volume dropped off and was mounted again with all its files. The node was ready, but every turn failed, and its old custody gave 503, until a restart.

**The cause.** No file was ever opened again, so the guard and the segments kept their dead descriptors, and the lock stayed on the dead file system.

**The fix.** Files on a volume that is mounted anew have another device, so the store takes the directory as a replaced one ([L17](bug-L17-a-replaced-directory-is-acknowledged.md)): it locks it, and reads it afresh.
Besides, a segment is opened again after any failed read or scan, and the guard after any failed reservation.

**Tests.** `a_file_whose_descriptor_has_died_is_opened_again`, and the others in `crates/lab/tests/storage/place.rs`.

**What it cost.** One more `open` after each failure.
