# N-hist5: nobody dialled a lister that had left

**Who found it.** A random history (120022).

**How it showed.** An emptied node stopped with 28 blocks to fetch, though the peer that had listed them was up. It waited a minute, and was then ready without them.
In the test it gets 1 of 80. If the leaver's disk had been emptied next, they would have been lost.

**The cause.** The peer had left the set, so nothing kept its link up. Leavers were dialled only for blocks of an earlier set's slot, and a supplied block is fetched under a stand-in of the current one.
And a leaver was dialled for its list only in the first 4 s, so one that was cut off then was never asked.

**The fix.** The listers of a block that is stuck are dialled, whatever its slot. An emptied node also goes on dialling leavers that seem down until it has their lists, for the ten minutes in which it takes late ones.

**Tests.** `a_lister_that_has_left_is_dialled_again_when_its_link_ends` and `so_is_one_that_was_cut_off_before_it_could_list`, in `swarm/tests/pace.rs`.

**What it cost.** A dial every 5 s meanwhile, if leavers have been switched off.
