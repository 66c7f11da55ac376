# N-final2: a link that is not named in the directory's path is pointed back unnoticed (narrowed)

**Who found it.** A tester, in the attack on the fix of [N-shelf2](bug-N-shelf2-a-move-that-left-no-sign.md), which had left it.

**How it showed.** A validator's home was a link that was pointed back to an earlier folder. The node was started inside it with a relative `--config`, or reached it through a second link. Nobody deleted `refilled`.
It was ready without its supplied blocks, and their other holder's wipe lost them.

**The cause.** Only the links that the path names are looked at. A working directory has been resolved before the process starts.

**The fix.** Each link's target is followed, and the links on that way count too. For a relative path so do those in `$PWD`, where a shell keeps the way that it took, if that still leads to the directory.

**Tests.** `nor_one_whose_link_leads_to_another_…` and `a_link_counts_that_a_shell_has_followed_…`, in the store.

**What it cost.** One whole refill after such a link is made again.

**What is left.** A process that is given its working directory without `$PWD`, as by systemd's `WorkingDirectory`, cannot see the link (`known_issue_n_final2_…`). The shipped service file gives the whole path.
Deleting `refilled`, as the guide says, avoids it, and so does a block that the node has signed since.
