# N-heart3: an emptied node called the header of an outrun block missing

**Who found it.** A tester.

**How it showed.** A chain was faster than its `slot_ms`. At an emptied node, `/header` of a certified block gave 503, then 404 for a second or more, and then 200.

**The cause.** The node waited only for the survey, which covers the retained slots. Earlier headers come from its peers' lists, once those have ended.

**The fix.** An emptied node also waits until it has decided on the headers of those lists.

**Test.** `its_header_is_not_called_missing_meanwhile`, in `swarm/tests/inventory.rs`.

**What it cost.** It says "ask again" of an unknown header for as long as the lists take. It is not ready then anyway.
