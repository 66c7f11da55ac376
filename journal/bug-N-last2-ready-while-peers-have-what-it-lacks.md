# N-last2: a wiped node with a long backlog is ready too early

**Who found it.** A tester, on a very busy machine.

**How it showed.** With 800 to 1,500 blocks to refill, a node was ready in 10 of 13 restarts while it called 3 to 39 of them `unobtainable`, though all three
peers had them. It fetched them within seconds, and none was lost. With 100 blocks it did not show.

**The cause.** Not proven. `Prospects::tend` counts its patience from when a gap first looked stuck, which goes by questions queued and not by answers.
Such a gap is then sorted last, and can become hopeless without being asked for again.

**It is open.** No mend has been tried. Before emptying the next disk, wait until `unobtainable` has stopped falling.

**Test.** None yet.
