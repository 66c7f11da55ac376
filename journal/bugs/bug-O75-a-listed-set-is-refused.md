# O75: a set that one node had listed was refused by another

**Who found it.** The test of the clients.

**How it showed.** The first set of `GET /v1/epochs?from_slot=` got 400 from another node. A set with declared rates that the Go client had read got 409 when it was given again.

**The cause.** The list named the settings that a set resets only if the set before was in the answer too. The Go type had no fields for the rates.

**The fix.** The list looks up the set before its first, and the type has both fields.

**Tests.** `tests/regressions/api/test_sets_by_clients.py`.
