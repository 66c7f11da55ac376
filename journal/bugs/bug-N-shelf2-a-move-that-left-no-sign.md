# N-shelf2: some ways of going back to an earlier directory left no sign

**Who found it.** A tester, in the attack on the third fix of [N-list2](bug-N-list2-a-backup-restored-in-place.md), which had left it.

**How it showed.** A validator's home was a symbolic link that was pointed back, or was moved back and its `config.toml` then replaced. Nobody deleted `refilled`. The node was ready without five supplied blocks, and their other holder's wipe lost them.

**The cause.** Links were followed and not looked at. And a folder shows a move only in a time that its next new file overwrites.

**The fix.** A link on the directory's path that is newer than the note voids it.

**Test.** `nor_one_to_which_a_link_has_been_pointed_back`, in the store.

**What it cost.** One whole refill after such a link is made again.

**What is left.** The edited folder (`known_issue_n_shelf2_…`). It is just as one that was only edited, and to void the note for that would have every change of a roster or config cost a whole refill.
