# N-hist8: a survey waited for silent peers three at a time

**Who found it.** The script of C16, which could no longer set its case up.

**How it showed.** Beside 48 validators of an earlier set that linked and answered nothing, a node was not ready in 30 s. `1192605` was.

**The cause.** The survey asks three of a set's validators, and gives each 3 s. Where the others knew of no block, it went through all the silent ones in turn, which takes 48 s.

**The fix.** Once one peer is late, each that might be asked and has never answered gets the short question for its slot. The silent ones are then all late together.
No more peers are asked for headers at once than before, and each still has its 3 s.

**Test.** `peers_that_answer_nothing_are_waited_for_together`, in `swarm/tests/pace.rs`.

**What it cost.** One short question to each such link.
