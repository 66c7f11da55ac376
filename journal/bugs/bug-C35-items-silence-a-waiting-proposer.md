# C35: items that were sent ahead silenced their proposer

**Found by** the test of streams.

**How it showed.** A chain waited in one slot while the next proposer sent small items ahead. Within 100 s that node had stopped speaking to its peers.

**Cause.** All upkeep since the first item was a debt of the coming block, and the rate of upkeep fell with that debt, to one byte a second.

**Fix.** Debts are written off once the first item is 18 s old, which is as far as items go ahead at 6 s a slot. Upkeep then has the 21 kB a second of any proposer.

**Tests.** `items_whose_block_is_long_awaited_do_not_silence_their_proposer` in `crates/live/src/egress/tests.rs`.

**Cost.** The upkeep of a wait of over 18 s is not counted towards the block that ends it.
