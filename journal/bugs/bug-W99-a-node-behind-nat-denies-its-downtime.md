# W99: a node behind NAT denies the blocks of its downtime

**Who found it.** The test of the fixes to expiry.

**How it showed.** On a fast chain it called an owed slot expired. With named proposers it said `catching_up` for ever.

**The cause.** Such a header needs a third of the stake, and all validators with addresses held 28%.

**The fix.** The node reads the others through relays, as for W96.

**Tests.** `behind_nat_a_node_gets_the_blocks_of_its_downtime_though_its_links_have_little_stake`.

**What it cost.** As for W96.
