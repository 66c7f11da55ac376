# N-ops2: a volume that was mounted after the start had a segment overwritten

**Who found it.** A tester.

**How it showed.** A node started a moment before its volume was mounted. Its first save wrote over the volume's `000000000000.custody`, and a confirmed block was gone.

**The cause.** The node numbered its segments by the directory beneath the mount point, and making a file opened one that existed.

**The fix.** Each save first sees that the directory is still the one that was locked ([L17](bug-L17-a-replaced-directory-is-acknowledged.md)), and otherwise reads the new one. A segment never takes a name that exists, and a failed save deletes no name that has become another file's.

**Test.** `a_directory_that_turns_up_is_read_and_none_of_it_is_overwritten`.

**What it cost.** Nothing.
