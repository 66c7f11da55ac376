# N-hist9: the wait for a block that nobody had began only with its turn

**Who found it.** Random histories (110024 and 120022).

**How it showed.** An emptied node fetched its peers' supplied blocks for 16 s, and was then unready for 12 s more over the last ones, which nobody could give.

**The cause.** A listed block is given 12 s, to outlast its proposer's cap and a slow answer. Last in a list come those that their lister has only a part of, and the oldest, which it may have deleted by then.

**The fix.** It is given the 4 s of any other block if the lists are 12 s old and every linked lister has said what it holds, or if by the clock its listers owe it no longer. It is still sought afterwards.
With told slots a lister's debt goes by heights too, so a block that it has deleted still has its 12 s.

**Tests.** `a_block_of_which_its_lister_has_only_a_part_…` and `nor_are_those_that_their_lister_has_let_go_in_their_time`, in `swarm/tests/pace.rs`.

**What it cost.** Nothing.
