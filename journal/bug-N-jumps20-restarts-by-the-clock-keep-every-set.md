# N-jumps20: a node by the clock that keeps restarting deletes no validator set (open)

**How it showed.** By reading. In the test, a node that retains 100 slots runs four times for 95, and is given a set for each slot. All 380 stay.

**Cause.** A clock's word counts for sets once it has lasted a retention of running time, and that time is counted in one process. Blocks have leases that go on across restarts, and sets have none.

**Why it is open.** One mend was worked out and not run: to delete the sets that the clock calls expired beyond the last 512, as [told slots](bug-N-custody33-restarts-keep-every-set.md) do. A clock that is false at a start would then delete at once
sets whose blocks still have leases, which is worse than a slow start. It would not bound the keys either. A sound mend would keep each set's running time on the disk.

**Test.** `known_issue_n_jumps20_…` in `crates/node/tests/nodes/chain.rs`, which is expected to fail.
