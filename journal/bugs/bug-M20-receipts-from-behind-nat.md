# M20: receipts from behind NAT do not reach the proposer

**Who found it.** A tester.

**How it showed.** `wait=dispersed` timed out although most of the stake had synced the block: when a lane's members with addresses were all down, and when the block was over eight heights old. After a restart of the proposer it took 27 s.

**The cause.** A lane's collectors came only from that lane, and asked only their mates. A collector's request made a node fetch only a recent block. And a collector never passed a receipt on twice, though the first had been lost with the proposer's process.

**The fix.** While a validator with no address has not signed, every lane has collectors, and they ask all such validators that they are linked to: at once if those have no mate with an address, and otherwise from the second request on. Such a validator fetches a block of any retained slot for a request. A collector begins again when the proposer's link ends.

**Tests.** `a_collector_also_asks_the_validators_of_other_lanes_that_have_no_address`, `only_a_node_with_no_address_fetches_an_old_block_for_a_collector` and `a_collector_asks_its_mates_again_for_a_proposer_that_has_lost_its_link`.

**What it cost.** A proposer may get such a receipt from several collectors. Any validator can make one with no address download, once, the retained blocks that it has missed.
