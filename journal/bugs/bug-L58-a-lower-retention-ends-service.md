# L58: a lowered retention ended the service of certified blocks

**Who found it.** The test of the operator's runbooks.

**How it showed.** Blocks were certified under a retention of 1,000, and all nodes restarted with 100. In slot 205 every disk had them, and every node said *expired*.

**Cause.** Only pins were owed for their stored retention. Published blocks were merely kept.

**Fix.** Every claim is owed, listed, served and handed over for its own retention.

**Tests.** `an_earlier_published_block_is_owed_for_its_whole_term`.

**Cost.** The earlier blocks take their room until they end.
