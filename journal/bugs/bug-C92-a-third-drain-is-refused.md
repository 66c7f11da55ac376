# C92: peers refused a node's third drain of bytes that were supplied again

**Who found it.** The test of the operator's runbooks.

**How it showed.** Three drains were two thirds of a retention apart. The third timed out, though every peer had the block.

**Cause.** Since C50, one key could prolong a root only during one retention.

**Fix.** After that, the peer asks for the hash of eight random chunks. A key that gives it may prolong the root for another retention. A liar that has the bytes could always upload them anew.

**Tests.** `bytes_that_are_supplied_again_and_again_are_handed_over_each_time`. The test of C50 still passes.

**Cost.** Two messages in wire version 4. A liar can fetch those chunks from a peer, so it can keep its own bounded room full for less traffic than an upload takes.
