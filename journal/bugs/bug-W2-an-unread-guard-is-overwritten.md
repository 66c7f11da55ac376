# W2, the guard's part: a guard that could not be read was taken for a lost one

**How it showed.** Reads failed at a start, the chain replayed from 20 slots back, and the node overwrote its intact guard and signed a second root.

**Fix.** A guard is unread if a pair of its copies has none that is intact, and one that could not be read. It then signs and writes nothing, and is read again.

**One sync instead of two** (part of T7). The two copies were synced in turn, so that a power cut could tear only one. Writing both before one sync would let a cut lose both.
There are now two pairs of copies, and a reservation overwrites the older pair. A cut tears that pair at most, and a flipped bit leaves a twin.

**Tests.** `an_unread_guard_signs_nothing_and_is_not_overwritten` in `crates/lab/tests/storage/failures.rs`, and `guard.rs` and `format.rs` beside it.

**Cost.** The file grows from three pages to five; the format's number stays, and each build reads the other's file. The first reservation in an old file syncs twice.
A cut that tears both pages of a pair costs the next turn, since it looks like the loss of the last reservation.

**What failed.** Checking the other pair for rot within each reservation. Publishing then waited for a disk whose reads hang, which
`reads_that_hang_leave_threads_for_publishing` caught. The check now follows the signature, on the reader's thread.

**A second reader** tore the pages of each write, with a chain that then replays from far back, and got a second root in four ways. Each is mended, and has a test that failed.

- A reservation whose sync had failed was still in the page cache at the next start, and passed for the newer pair. So the only pair with the last signed slot was
  overwritten. A start now syncs the file and drops its cache before it reads, and the guard is unread until that works.
- When reads failed, the check for rot took the newer pair for lost, and overwrote it first. The older pair now always goes first.
- After an earlier build had signed, and its two pages were lost, the two stale pages were believed. Losing pages 0 and 1 now counts as losing a pair.
- A root on record was ignored if its reservation was lost. Its slot is now refused.

Also, only one of the two pages that an earlier build reads had the last slot, so going back to that build halved its protection. Recording a root now writes the other, with no sync.
That costs one more write of a page for each block. A power cut before the kernel has written it, followed at once by that build, still leaves it with one copy.
