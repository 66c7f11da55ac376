# C26: with rounds, guards that were lost everywhere halted the chain

**Found by** a tester.

**How it showed.** Three validators of four restarted without `guard`. Each refused every round of the next eight heights, and no height could pass unless one of them signed.

**Cause.** The doubt was counted in heights, and took them whole.

**Fix.** It takes the next eight rounds, and the first round of each of the next eight heights, as a node with an empty disk withholds them. A later round is asked for only once the chain has reached its height,
so the rounds are counted from the last slot that the file `slots` or custody shows, if that is later.

**Test.** `a_lost_guard_costs_some_rounds_and_halts_no_height` in `crates/node/tests/nodes/chain.rs`.

**Cost.** If `slots` is lost too, and the chain goes back by a height, a later round that the node had signed is guarded only by its custody and its peers. An earlier release does not know of the first rounds.
