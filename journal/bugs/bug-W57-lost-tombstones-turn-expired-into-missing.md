# W57: a failed write or read of the tombstones turned *expired* into *missing*

**Who found it.** The test of the disk, and the review of shared causes.

**How it showed.** A block expired on a full disk, or `deleted` did not read at a start. After the start a get said *missing*.

**Cause.** Neither was tried again.

**Fix.** Unwritten tombstones stay due. An unread file is a fault, and gets say "ask again" until it is read.

**Tests.** `tombstones_are_written_and_read_once_the_disk_allows`.

**Cost.** Up to 1 MB of memory.
