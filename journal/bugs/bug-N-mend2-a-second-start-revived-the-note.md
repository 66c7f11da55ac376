# N-mend2: a restored backup passed for a kept disk at its second start

**Who found it.** A tester.

**How it showed.** A backup was put back with `rsync -a`, and the node restarted before it had heard the other holder of 20 supplied blocks. It was then ready without them, and they were lost with that holder's disk.

**The cause.** The note `refilled` was void only while some file had a time that was set back. The first run wrote those files again.

**The fix.** No other file's times count any more. The note has the time of its own last change ([N-tool4](bug-N-tool4-a-restore-that-sets-no-times.md)), and a start that finds it void deletes it.

**Test.** `nor_does_a_directory_whose_files_have_been_restored_in_place`, in the store's `refilled.rs`.

**What it cost.** Nothing.
