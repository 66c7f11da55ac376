# C68: a withdrawn set halted a validator behind NAT

**Found by** the test of the fixes to validator sets.

**How it showed.** It had heard of a wrong set through relays. It stayed unready after that set was withdrawn everywhere.

**Cause.** The fix of W74 replaced a peer's word only on a new link, and nobody was asked again.

**Fix.** Each setup replaces its signer's word on its current and later sets. A node that lacks a set keeps polling those that it has no link to.

**Tests.** `tests/bugs/sets/a_withdrawn_set_halts_a_validator_behind_nat.py`.

**Cost.** One more poll a second while a set is lacking.
