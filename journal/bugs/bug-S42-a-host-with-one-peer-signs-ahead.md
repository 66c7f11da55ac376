# S42: a host with one peer signs a told slot of its successor

**Found by** the test of one signature.

**How it showed.** Two of four validators were parted from the others, and their chain went on by two slots. One of them signed the later slot, and was killed. Its successor started beside the other two, and signed another block for that slot.

**Cause.** With too few confirmations, `Grants::is_unpaused` went by the clocks of the voters that did answer. One peer's clock then allowed any told slot for 20 s, and the voters that moved the key never heard of that slot.

**Fix.** The fallback is deleted. That also closes the known issue of a machine that is paused together with the only peer in its reach.
The fallback had also carried a key while one voter was down and another had lost its shared guard. That voter renews no grant, but it now confirms the one that it has.

**Test.** `test_a_host_with_one_peer_…` in `tests/regressions/signing/test_host_ahead.py`, and `paused_together_…` in `crates/signing/tests/signer/pauses.rs`.

**Cost.** With told slots, a node that loses two of its three peers signs no later slot. It used to go on for 20 s, though none of those blocks could be certified.
