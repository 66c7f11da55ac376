# W259: on a new disk, a repeated publish got a final refusal for a moment

**Found by** the test of the clients.

**How it showed.** For up to a second after a start on an empty disk, publishing one of the key's own retained blocks again got `wrong_time` or `out_of_turn`. Then it succeeded.

**Cause.** `Swarm::may_publish` said "ask again" only until peers had said what the key signed last. Older headers come with their lists.

**Fix.** A disk that is being refilled also waits for the lists, but only for a retained slot from before its process. A slot that passes while the process runs is refused at once, as before.

**Test.** `tests/run --bug W259`, and `an_emptied_node_refuses_none_of_its_own_blocks_while_it_reads_lists`.

**Cost.** On such a disk, the refusal of an earlier slot comes once the lists are read.
