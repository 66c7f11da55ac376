# N-vow9: one get at a validator that had left kept its supplied blocks for good

**Who found it.** A tester, in the fix of [N-keep9](bug-N-keep9-a-leaver-has-nobody-to-ask.md).

**How it showed.** With told slots, a validator left its last set and was cut off. Its client read a supplied block once, and the block was still there 390 slots later. Unread, it went on time.

**The cause.** The first get also saved the node's lane of the block, with a receipt, which began its lease again. A node with nobody to ask counts heights only if no lease has begun since peers last backed it.

**The fix.** A node outside the current set saves no lane of a stand-in that is whole on its disk. None is owed. The get's verdict still keeps the block for a retention from the slot of that get.

**Test.** `it_also_deletes_what_its_client_reads_while_it_is_cut_off`, in `swarm/tests/debts.rs`.

**What it cost.** Nothing.
