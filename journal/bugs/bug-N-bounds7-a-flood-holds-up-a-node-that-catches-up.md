# N-bounds7: in a flood of messages, a node that catches up makes live blocks late

Caused by the fix of [N-bounds4](bug-N-bounds4-cheap-messages-have-no-total.md).

**How it showed.** Five keys that dial again and again can keep the common part of all peers' messages empty (scripted). An honest key then had 50 a second, whatever the network's size. With that part emptied by hand
at every node, two of ten validators lost their disks at 50 s, with slots of 100 ms and a retention of 2,000. Then 534 pairs of 6,990 were late, by up to 16 s, where none was otherwise (simulated).

**Cause.** Such a node asks 300 questions a second, over whatever links it has. Messages come in order, so its Announces and receipts waited behind those that were declined.

**Fix.** A key's own part is now 50,000 a second divided by the number of validators, and from 50 to 400 (`links/requests.rs`). Up to 250 validators that is all that a link allows, so liars can take next to nothing.
A third of the keys get no more in all than a third of 1,000 did. In the same run no pair is late now.

Above that size the questions are spread over many links. Among 140 that were held to 50 a second, 3 pairs of 55,390 were late, the worst with 2.1 s, and no promise was broken.

**Test.** `liars_take_nothing_of_a_validators_messages_…` in `swarm/tests/bounds.rs`.

**Cost.** Liars in a network of under 1,000 may send more, up to their links' limits. Followers keep 50 a second; with ten blocks a second and 3% loss that delayed none (simulated).
