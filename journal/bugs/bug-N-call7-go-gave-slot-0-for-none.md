# N-call7: the Go client gave slot 0 for an event that had none

**Found by** a tester of the clients.

**How it showed.** A `custody` event of a block without its proposer's header has a null slot. The caller could not tell it from slot 0.

**Cause.** The fix of W26 made that field optional, and the client's `Slot` is a plain number.

**Fix.** `Event.HasSlot` says whether the node gave one. `Slot` keeps its type, so that callers still compile.

**Test.** `TestAnEventWithNoSlotIsToldFromOneOfSlotZero` in `clients/go/client_test.go`.

**Cost.** None.
