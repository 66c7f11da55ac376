# N-keep1: a half-sent block never expires while clients ask for it

**Who found it.** A tester, in the mends of W12 and M14.

**How it showed.** A proposer was killed a third of the way through its block. The others' clients kept asking, and got `catching_up` for good, while the chunks
stayed on the disks.

**The cause.** Any chunk on offer counted as the block coming, and a record stays while a client waits. So each node kept the others from saying expired.

**The fix.** A block is coming only if what has come and what is on offer make k chunks. A stand-in bars *expired* only until its holders have been asked, or
while the header that caused it is of a retained slot.

**Tests.** `a_block_of_which_too_little_is_on_offer_expires_though_clients_keep_asking`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
