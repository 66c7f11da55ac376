# N-keep9: a validator that had left counted every height (the loss is mended; disk is left)

**Who found it.** Reading the code, and a random history (92064) that showed the other side.

**How it showed.** A validator's last set expired while it ran. If its chain then replayed, a supplied block went after a retention of old heights, there and at its followers.

**The cause.** No validator lets it in, so nothing shows whether its heights are the chain's. It counted all, so that its disk would empty.

**The fix.** It counts only heights beyond the last frontier that its peers backed, and only while every lease is older than that. Those heights cannot be history.
So a leaver that was in step empties its disk. After a later supply or a restart it counts nothing. It backs no follower, since it does not know of their leases.

**Tests.** `a_replay_does_not_run_down_a_lease_at_a_validator_that_has_left` and the two after it, in `swarm/tests/debts.rs`.

**What it cost.** Such a node, and a follower that has no other upstream, keep their supplied blocks within their room, and then refuse more with 409.
A chain that goes on and one that replays tell it the same slots at the same times, so no rule can delete in the one and keep in the other. The debt wins.
The test of the replay and that of the known issue give it the same calls, and differ only in their length. So any count after which it deletes loses data in a longer replay.
`known_issue_n_keep9_…` shows that, and the random histories label it.

**Tried since.** Two rules were built. Each empties the disk in the known issue's test, and each lost a confirmed block on real nodes. There a leaver's chain fell 2,000 heights behind, and replayed while the true one stood still.

- *A leaver that was in step goes on counting after a later supply.* The block went after 130 replayed heights, at a true age of none. The test of the replay fails too.
- *It counts again once it has been told one and a half retentions of heights since the supply.* The block went after 280, and three tests of founders that replay fail. A wider margin only takes a longer replay.

The present rule kept the block through all 800. To do better a leaver would need a witness, and so a link to validators that no longer know its key.
