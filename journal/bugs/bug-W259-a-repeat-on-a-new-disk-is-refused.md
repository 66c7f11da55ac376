# W259: on a new disk, a repeated publish gets a final refusal for a moment (open)

**Who found it.** The test of the clients.

**How it showed.** For up to a second after a start on an empty disk, publishing one of the key's own retained blocks again got `wrong_time` or `out_of_turn`. Then it succeeded.

**The cause.** By reading: `Swarm::may_publish` says "ask again" only until peers have said what the key signed last. Older headers come with their lists.

**The fix.** None yet. Waiting for the lists would also delay the refusal of a slot that has simply passed, by up to 4 s in which the caller may have another turn.

**Tests.** `test_an_own_block_is_not_refused_while_lists_are_read`, which is expected to fail.
