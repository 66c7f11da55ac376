# N-final2: a link that is not named in the directory's path is pointed back unnoticed (open)

**Who found it.** A tester, in the attack on the fix of [N-shelf2](bug-N-shelf2-a-move-that-left-no-sign.md), which had left it.

**How it showed.** A validator's home was a link that was pointed back to an earlier folder. The node was started inside it with a relative `--config`, or reached it through a second link. Nobody deleted `refilled`.
It was ready without its supplied blocks, and their other holder's wipe lost them.

**The cause.** Only the links that the path names are looked at. A working directory has been resolved before the process starts.

**It is open.** No mend was tried. A link's target could be followed too, but nothing shows a process by which link it came to its working directory.
Deleting `refilled`, as the guide says, avoids it, and so does a block that the node has signed since.

**Test.** `known_issue_n_final2_…`, in the store, which is expected to fail.
