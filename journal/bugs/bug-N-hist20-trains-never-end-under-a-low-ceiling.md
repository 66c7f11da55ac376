# N-hist20: trains never end among a few nodes with a low ceiling

**Who found it.** A tester, beside [N-reach8](bug-N-reach8-joiners-trains-passed-a-ceiling.md).

**How it showed.** Two or four idle nodes had `max_down_mbps = 2`, and no ceiling on their uplinks. Padding took a fifth of that ceiling for as long as they ran. With 5 Mbps it took 7.5%.
Before the fix of [N-hist15](bug-N-hist15-trains-could-not-raise-an-estimate.md) it was 2 to 6%. The ceiling itself is kept.

**The cause.** No train that the peers allow can fill the uplink, so its estimate stays a guess of 100 Mbps. A guess is probed as soon as the last probe is paid for, and that is priced at the guess.

**The fix.** From the third probe on, a train that its helpers' ceilings have held back, and that has left a guess, is priced at its own rate. Nodes whose peers have no ceiling probe as before.

**What it cost.** Such a node notices a peer without a ceiling up to a few minutes later.

**Test.** `idle_nodes_with_a_low_ceiling_…`, in `router/tests/rates.rs`.
