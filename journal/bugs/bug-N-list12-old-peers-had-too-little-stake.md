# N-list12: peers of an earlier release had too little stake to be believed

**Who found it.** A tester, in the attack on the second fix of [L16](bug-L16-ready-before-custody-is-back.md).

**How it showed.** With rounds and stakes of 1, 9 and 3, each validator was upgraded from `1192605` onto an empty directory. All ten blocks of the old rounds were lost.

**The cause.** Such peers give no list, and the survey dropped the headers that too little of the stake had sent, as in [N-run3](bug-N-run3-too-little-stake-listed-old-rounds.md).

**The fix.** When the survey ends, those headers are weighed as listed ones are.

**Test.** `also_if_its_peers_run_a_release_that_gives_no_lists`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing. Such a peer still cannot tell of outrun or supplied blocks, nor of every round of a long height. So operating.md says to upgrade first, and to empty directories afterwards.
