# W257: a node was ready while a read hung and hid all its blocks

**Who found it.** The test of the clients.

**How it showed.** One read of the store hung. Gets of every other block that was only on the disk ended in `unreadable`, and `/readyz` stayed 200.

**The cause.** Blocks are read on one thread, and readiness watched only the thread that writes.

**The fix.** A read that lasts 5 s makes the node unready with `disk_slow`. The other reads still wait behind it.

**Tests.** `tests/regressions/api/test_hung_reads.py`.
