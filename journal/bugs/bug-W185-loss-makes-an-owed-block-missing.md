# W185: a node that loses packets calls a block missing whose chunks it has confirmed

**Closed:** a node that holds a part of a block [says "ask again"](../../docs/guarantees.md#catching-up). The rest of this file is from before that.

**Found by** the fourth test of the record.

**How it showed.** On a slow link with 50% loss, a node listed 752 chunks of a certified block as its custody, and a get there said *missing*. This is W163 without a cut.

**Cause.** `Parts::evidence` counts `holds_part` only while `view.is_partitioned`.

**Why it is open.** Two promises conflict here. A block that has not come in time must be reported *missing*, and a node that holds its lane of such a block owes those chunks.
The rule was once tried without the cut: [two scenarios](../answers-that-remain-wrong.md#what-failed) then had gets refused at healthy nodes. No other was tried. A node with k chunks never says *missing*.

**Test.** `tests/bugs/ledgers/a_node_that_loses_packets_calls_a_block_missing_though_it_confirmed_chunks.py`, which is expected to fail.
