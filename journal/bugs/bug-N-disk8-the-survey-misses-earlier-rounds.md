# N-disk8: the survey missed earlier rounds

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix.

**How it showed.** On a chain whose heights had a silent round and two blocks, each wiped node was ready without up to 15% of its custody, and a rolling restart lost 13 of 800 blocks.

**The cause.** A silent round keeps its height wanted, and an answer has only 21 earlier rounds, drawn by lot. A draw of known ones was taken to show that there were no others.

**The fix.** An answer that is full of earlier rounds settles nothing. The heights that it has listed are left out of the next question to that peer, until an answer is short. A height with three blocks or more can still be cut at the edge of a draw, but must be so at all three peers.

**Test.** `earlier_rounds_are_all_listed_though_an_answer_has_room_for_few`.

**What it cost.** On such a chain a start takes a third of a second for each 21 earlier blocks.
