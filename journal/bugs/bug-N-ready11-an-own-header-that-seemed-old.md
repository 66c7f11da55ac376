# N-ready11: a node whose clock was ahead could drop its own header unchecked

**How it showed.** Scripted. A node with an empty disk started with its clock ahead. A peer in the right slot showed it its header while the checks for old slots were spent, both the common ones and that peer's.
The header was dropped, and the answer counted. When its clock was put right, the node was free to sign that slot again.

**Cause.** A header in the node's own name was checked at once only from its first live slot on, and its slot was false. A peer tells these headers once on a link.

**Fix.** It is checked at once whatever its slot.

**Test.** `a_node_that_is_ahead_checks_its_own_old_header_…` in `swarm/tests/readiness.rs`.

**Cost.** A peer whose checks are spent can have the node's own old headers checked, each once until it is pruned, as any other peer could. After one that the node did not sign, a stand-in too, it has that right no more.
That is counted apart for old slots: a single count failed `it_notes_what_it_has_signed_though_…`.
