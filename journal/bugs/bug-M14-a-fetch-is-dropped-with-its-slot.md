# M14: a fetch was dropped with its slot

**Found by** a tester, on unchanged nodes.

**How it showed.** No block came while the chain replayed fast. A liar had the same effect by signing a wanted root for slots that were about to expire.

**Cause.** A record that has no lease goes with its slot, and its transfer with it. A fetch gets a lease only with its first save.

**Fix.** Before anything expires, the catalog is told which records clients wait for. Those are neither expired nor forgotten until the request ends.

**Test.** `a_fetch_outlasts_its_slot_and_its_record_goes_once_no_client_waits`, in `swarm/tests/backlogs.rs`.

**Cost.** A look at each waiting request in every slot.
