# C137: a CometBFT validator that is behind stalls at each of its past turns (open)

**Found by** the test of clients and connectors.

**How it showed.** A validator of four came back on a new disk, 576 heights behind, and gained 16 heights in 76 s. One of seven, whose sidecar had been down for 130 heights, was as slow.

**Cause.** CometBFT calls `PrepareProposal` for an old height that was this validator's turn. The example publishes in that slot, the node says `catching_up`, and the client repeats the call for 5 s. The chain loses about as much at each of the validator's present turns.

**Script.** `tests/bugs/adapters/a_cometbft_validator_that_is_behind_stalls_at_each_of_its_past_turns.py`
