# C142: a block in flight is never dispersed once its peers restart in a later round (open)

**Found by** the test of clients and connectors.

**How it showed.** Three of four nodes restarted while a round's block was in flight, and were told only the current round's proposer again, as the manual says. Every repeated publish gave `not_dispersed`, though all were ready and had fetched the block. Naming the earlier round again gave the certificate at once.

**Cause.** A restart forgets named proposers, and a node takes no header of an unnamed round from its proposer alone.

**Script.** `tests/bugs/adapters/a_block_in_flight_is_never_dispersed_once_its_peers_restart_in_a_later_round.py`

**Not fixed.** A node must not sign for a turn that it cannot check, and named proposers are documented as forgotten at a restart. Storing them would put a sync into every round, and was not tried. The manual now says to name such a round again.
