# C137: a CometBFT validator that is behind stalls at each of its past turns

**Found by** the test of clients and connectors.

**How it showed.** A validator of four came back on a new disk, 576 heights behind, and gained 16 heights in 76 s. One of seven, whose sidecar had been down for 130 heights, was as slow.

**Cause.** CometBFT calls `PrepareProposal` for an old height that was this validator's turn. The example publishes in that slot, the node says `catching_up`, and the client repeats the call for 5 s. The chain loses about as much at each of the validator's present turns.

**Fix.** In a first round, a validator that missed the last height and whose node is not ready proposes nothing, at once.

**Test.** Its script, and `TestOnlyAValidatorThatIsBehindPassesItsTurnAtOnce`.

**Cost.** Just after a restart, such a validator can lose a first round for which it used to wait.
