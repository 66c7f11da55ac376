# M44: a block over a node's limit has its event late

**Found by** a rerun of an older script.

**How it showed.** While `max_block_bytes` was being raised, a node had no `available` event 14 s after the certificate.

**Cause.** Unless a client asked, only the routine comparisons added up who listed the block.

**Fix.** The first list that has such a block makes the node read the others.

**Test.** `a_block_over_the_limit_is_taken_as_soon_as_one_of_its_holders_is_read`.

**Cost.** A round of lists for each such header.
