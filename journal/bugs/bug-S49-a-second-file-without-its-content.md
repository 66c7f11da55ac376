# S49: a second guard file that had lost its content still inherited marks

**Found by** the test of the claims.

**How it showed.** A node signed while cut off, crashed, and lost its data directory. Its second guard file was truncated, zeroed or overwritten by an older copy. It signed the told slot again.

**Cause.** A mark named that file by its creation time alone.

**Fix.** A stamp beside the file has its name, and its change time after a node's last write. Whoever finds another time draws a new name, which inherits nothing. So does whoever finds the file damaged: the test of this fix zeroed its sectors beneath the file system. It also unmounted the volume for one signature, so a node that finds another file at the path now adds a byte to the earlier one. That fails if the volume takes no writes.

A serial number in the file and the mark would not do. A slot is claimed before it is signed, so a copy from between the two has the mark's number, and lacks the signature.

**Test.** `tests/run --bug S49`, and `a_file_keeps_its_name_until_anything_but_a_node_changes_it`.

**Cost.** One more file, and one unsynced write with each of the guard's, which takes under 0.1 ms. If the file was touched, or a power cut lost the stamp, a crash that also takes the data directory costs two slots.

**Snapshots.** A block-level snapshot of the guard's volume brings the stamp back with the file. So the file also draws a new name at each start after a clean stop. A new name at every start cost the told slot of a node that crashed twice and then lost its directory, since voters learn of a name only with a claim. A snapshot of a stopped node is then outdated by the next start: `test_a_restored_guard_volume_inherits_no_mark`.
A snapshot of a running or crashed node still has the name. Nothing on the host then differs from a process that never signed.
