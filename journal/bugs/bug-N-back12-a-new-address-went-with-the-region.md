# N-back12: a validator's new address was ignored if its region changed too

**Who found it.** A tester, in the fix of [N-tool5](bug-N-tool5-a-corrected-region-outvoted-the-node.md).

**How it showed.** One entry's address and region were replaced in the roster, and all restarted together. Peers behind NAT no longer linked to that validator.

**The cause.** That fix kept the disk's whole set, with its addresses, if the roster's would deal other lanes.

**The fix.** It was undone, for [N-back3](bug-N-back3-a-set-that-no-roster-has.md).

**Test.** N-back3's, which has the roster's set replace the disk's.

**What it cost.** N-tool5 is open again.
