# N-list3: blocks whose slots expired during a refill were dropped

**Who found it.** Reading the code, and a tester.

**How it showed.** On a chain with 18 slots a second, an emptied node never got a band of some 30 blocks. With two validators, the second wipe lost them within their ten minutes.

**The cause.** A listed header that could be judged was an ordinary gap, which went with its slot.

**The fix.** With told slots, each listed block gets a lease at once.

**Test.** `so_does_what_it_outruns_while_the_node_is_fetching`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing.
