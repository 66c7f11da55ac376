# C28: one small item cost a restarted proposer its turn

**Found by** a tester.

**How it showed.** Among 64, a validator was restarted and given 200 bytes to send ahead. It linked to under half of its peers, and every `publish` of its turn failed with `catching_up`.

**Cause.** The first item begins its block's cap on the upload, which also limits handshakes. So the node never heard the two thirds that it needed in order to sign.

**Fix.** Items are held, and begin no cap, until their slot may be signed ([W30](bug-W30-items-passed-no-gate.md)). Nothing of them has left by then, so the bound is the same.

**Tests,** in `swarm/tests/signing.rs`: `items_wait_until_their_slot_may_be_signed_and_hold_back_no_link_meanwhile`.

**Cost.** None.
