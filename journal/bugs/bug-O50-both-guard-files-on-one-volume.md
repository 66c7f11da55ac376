# O50: the shipped container keeps both guard files on one volume

**Found by** the review of the journal's open ends.

**How it showed.** One lost volume took both files, and `doctor` called that layout `ok`. A node that could not make its second file had `swell_guard_healthy` 1.

**Cause.** The image declared one volume, and the check looked only at paths.

**Fix.** The image and the Compose file have a second volume, and the unit waits for both mounts. `doctor` warns if the files share a file system. A missing or unreadable file sets `guard_warning`, and the metric to 0.

**Test.** `test_a_node_with_one_guard_file_…` in `tests/regressions/signing/test_both_guard_files.py`.

**Cost.** `doctor` warns on a host with one disk.
