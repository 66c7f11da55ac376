# N-age8: a node that replayed an old set counted no height

**Who found it.** A tester. `1192605` stalls there too.

**How it showed.** Two of that set's five had left. No supplied block was deleted, and after 800 every supply was refused.

**The cause.** The words were weighed by the set of the node's own slot.

**The fix.** They are weighed by the set of the frontier, and the node links to that.

**Tests.** `a_node_that_replays_an_old_set_goes_by_the_one_in_force`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing. The frontier itself still needs over a third of the old set.
