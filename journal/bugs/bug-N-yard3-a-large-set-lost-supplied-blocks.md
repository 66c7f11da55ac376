# N-yard3: above 128 validators, an emptied node was ready without its supplied blocks (narrowed)

**Who found it.** A tester.

**How it showed.** Among 130 validators, one was emptied that shared a supplied block with each of twelve others. It was ready with one of them, and emptying the others lost theirs.

**The cause.** Only 32 contacts are asked for their lists. They can stand for published blocks, and not for a stand-in that one validator has.

**The fix.** An emptied node then dials each other validator once, and asks for its stand-ins with the question that validators with no address get. It is not ready before. The answers count for no threshold, since those are set for 32.

**Test.** `an_emptied_node_of_a_large_set_…`, in `swarm/tests/inventory.rs`.

**What it cost.** Such a node makes one handshake with each validator, and is ready up to a second later for each 32 of them: 8 s in place of 3 among 130. So is one that has had a power cut or comes from `1192605`, since it has no `refilled`.
It keeps the supplied blocks of all, within the room for strays. Any validator that lies can prolong its refill, as only a contact could.

**What is left.** Those that are down, have left, or have no address and no link are not asked (`known_issue_n_yard3_…`). A list ends after 768 blocks, which bounds what 333 liars can bring.
Nobody is asked if no contact has any block, or at a chain's start all would dial all.
