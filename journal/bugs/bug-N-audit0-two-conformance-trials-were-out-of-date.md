# N-audit0: two trials of the conformance suite were out of date

**How it showed.** The full suite failed checks 2i, 9a and 5c. CI runs only its quick part.

**Cause.** `overload` flooded a node 8 ms after its restart, and such a get now ends in `catching_up` ([W5](bug-W5-missing-before-catching-up.md)).
`survivors` expected pruning after 100 slots and 36 s, and the default retention now also lasts ten minutes ([L8](bug-L8-a-fast-chain-shortens-custody.md)).

**Fix.** The first waits until the node is ready, and the second sets `retained_slots` to 100. Their checks and limits are unchanged. The change was read by somebody who did not write it.

**Test.** `conformance/run`.

**Cost.** None.
