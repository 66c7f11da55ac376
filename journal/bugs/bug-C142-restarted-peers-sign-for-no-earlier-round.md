# C142: a block in flight is never dispersed once its peers restart in a later round

**Found by** the test of clients and connectors.

**How it showed.** Three of four nodes restarted while a round's block was in flight, and were told only the current round's proposer again, as the manual says. Every repeated publish gave `not_dispersed`, though all were ready and had fetched the block. Naming the earlier round again gave the certificate at once.

**Cause.** A restart forgets named proposers, and a node takes no header of an unnamed round from its proposer alone.

**Script.** `tests/run --bug C142`

**Fix.** The node writes its last 512 names to a file that is never synced, and a new process takes those of the slots before its first. See [the journal](../what-a-chain-tells-a-node.md#named-proposers).

**Tests.** The script, and `recalled_proposers::peers_that_restart_in_a_later_round_sign_for_an_earlier_rounds_block`.

**Cost.** A restart can no longer correct the name of a past round. A new disk, or a power cut within the kernel's writeback, still forgets the names.
