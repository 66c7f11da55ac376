# C88: a leaver whose chain had stopped was never safe to wipe

**Who found it.** The test of drains.

**How it showed.** Three retentions after it had left, all its blocks had expired, and its drain did not end.

**Cause.** A debt expires by the peers' slots. They stop admitting a leaver just as its last block expires, so it never heard of that slot.

**Fix.** A node that refuses a key names its slot in the close. A drain goes by a slot that over a third of the stake has named in that way. The refusal alone would prove nothing, since an emptied peer may only lack the old set.

**Tests.** `a_leaver_whose_chain_has_stopped_learns_from_refusals_…`. Only the script covers the transport.

**Cost.** Any host that finishes a handshake learns the node's slot.
