# W76: a block was called missing if its holder was not at its address

**Found by** the record of clients' requests, and the test of the operator's procedures.

**How it showed.** A validator behind NAT got an address in a coming set; or a spare took over at another address; or a leaver was moved to another port. Nodes that had no link to it called its supplied blocks missing.

**Cause.** A search asked relays only for validators whose newest entry had no address.

**Fix.** The present entry counts too. After 7 s, when all have been dialled, a search also asks relays for every validator that has not answered.

**Tests.** `crates/custody/tests/lookup/addresses.rs`.

**Cost.** While any validator is down, a search that lasts over 7 s has relays ask their links, within their budget. Such a block takes over 7 s.
