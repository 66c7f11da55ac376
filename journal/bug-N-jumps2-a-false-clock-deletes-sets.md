# N-jumps2: a clock that stays ahead deletes the sets of the true slots (open)

**How it showed.** In the random history of seed 910244, once the model no longer excused deleted sets. A clock was far ahead for 124 slots of running time, in which the chain gave sets for the true slots.
After a restart with a right clock, the set in force was gone. The node [knew of the gap](bug-N-custody34-a-start-before-its-sets.md), and said so.

**Cause.** A clock's leap counts once it has lasted a retention, and a set has no lease of its own.

**Why it is open.** No mend has been tried. A lease from when a set is given would cover this history, but not a set that has been in force for longer than that.
To keep every set that a wrong clock could need has no bound, unless the peers' slots are heeded.

**Test.** `known_issue_n_jumps2_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail.
