# N-disk1: one peer that had been away ended the survey

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix.

**How it showed.** On a chain with rounds and 3,000 retained heights, each wiped node was ready without a fifth of its custody, and a rolling restart lost 1 or 2 of 70 blocks.

**The cause.** To save time, a small network asked only one peer about the older spans. That one had been away, and knew none of those headers. Joiners that did not know an old set counted too.

**The fix.** Every span needs three peers' answers, or those of all that answer. Validators of that span's set are the ones that count, if any is linked.

**Test.** `a_node_is_not_ready_until_it_has_asked_three_peers_about_every_span_of_a_long_retention`.

**What it cost.** Among four validators every start takes a third of a second for each 256 retained heights: 8 s with slots of 100 ms.
