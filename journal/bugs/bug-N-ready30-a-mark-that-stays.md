# N-ready30: a file `aside` that was read late could be taken for lost at the next start

**How it showed.** A real node could not read `aside` at its start, and was supplied a block. It then read the file, and was stopped. `aside.partial` was still there, so the next start forgot every header and note.

**Cause.** The stand-in made the node give the disk a list, and the disk marked the unread file as out of date. Only a write takes the mark away. Once the file was read, the node's list was the same as the file's, so it wrote nothing.

**Fix.** If the disk was given a list before the old one was read, the next list is written whatever it has.

**Test.** `a_list_that_is_read_after_the_disk_was_given_another_…` in `swarm/tests/readiness.rs`.

**Cost.** One write of the file.
