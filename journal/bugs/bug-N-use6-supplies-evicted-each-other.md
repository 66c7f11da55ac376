# N-use6: on a slow disk, supplies evicted each other

**Found by** a tester.

**How it showed.** With syncs of 2.5 s, twelve clients each supplied a block of the largest size, and repeated it after a 429. None was confirmed in 40 s. Eight took 23 s.

**Cause.** The memory for bodies holds eight. A newcomer took that of whoever had held some for 2 s, which was the supply that was being saved. That came back, and evicted the next.

**Fix.** A supply takes no memory from a body that has all come. It gets the 429 itself. Other requests still do, so that a disk that hangs holds up no publishing.

**Test.** `supplies_that_wait_for_the_disk_are_not_closed_for_a_later_one` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
