# N-custody15: one block of a false slot made a jump final

**How it showed.** A real node was told a slot far ahead, and saved a block that was signed for it. Any proposer of that slot can bring that about. The next start deleted all earlier custody, and ignored the right slot.

**Cause.** A start went by the newest signed block on the disk.

**Fix.** It goes by the last one before any gap of over a quarter of the retention (`Jumps::last_sure`). It looks back through two retentions of slots, in which a gap counts for [one](bug-N-custody31-many-jumps.md).

**Tests.** `a_restart_undoes_a_jump_though_blocks_…` and `restarts_do_not_keep_…` in `crates/node/tests/nodes/chain.rs`.

**Cost.** A node that restarts soon after a true jump begins in the slot from before it, until it is told. It keeps the files from before that jump for a retention's time again, and all since, so one that keeps restarting can hold three retentions.

**What is left.** The jump is final once the false slots' blocks span more than that (`known_issue_n_custody15_…`), or the true slots have come within a quarter of the retention of them.
Such a disk is that of a node whose chain replays old slots. To look back without a limit would have a node that keeps restarting delete nothing.
