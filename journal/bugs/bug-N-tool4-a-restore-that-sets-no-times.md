# N-tool4: a backup that was restored without its times passed for a kept disk

**Who found it.** A tester.

**How it showed.** Two holders of 20 supplied blocks were restored in turn, as `rsync -rc --inplace` does it. Each was ready without them, and all were lost.

**The cause.** The note `refilled` never changed, so such a tool left it alone, and no file had a time that was set back.

**The fix.** The note changes with every supply, so any backup that matters has another. It holds the time of its own inode's last change, which no tool can restore. That replaces the rules about `identity` and the other files.

**Test.** `nor_does_a_directory_whose_files_have_been_restored_in_place`, in the store's `refilled.rs`.

**What it cost.** The note is not synced, so a power cut often voids it. The node then refills as an emptied one does.
