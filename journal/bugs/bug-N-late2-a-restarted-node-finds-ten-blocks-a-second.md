# N-late2: a restarted node finds ten blocks a second

**Who found it.** The test of stress, in the simulator.

**How it showed.** All 48 validators proposed twice a second. One that had been down for 4 s needed up to 17 s for the blocks that it had missed, on an idle link.

**The cause.** A client's budget of questions did not grow with the chain's rate. The node also read 47 lists in step, four at a time, so a header came only when every peer had listed all before it.

**The fix.** The budget grows with the chain's rate. The two lists that are furthest ahead need no turn.

**Tests.** `the_budget_of_clients_grows_…` and `the_end_of_a_list_is_reached_…`. CI does not run `tests/bugs/stress/restarts_among_uneven_proposers.toml`, which takes four minutes.

**What it cost.** Up to six lists are read at once while they bring news, where four were.
