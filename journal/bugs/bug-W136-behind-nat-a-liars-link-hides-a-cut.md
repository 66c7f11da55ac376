# W136: behind NAT, a liar's link hides a cut for ten seconds

**Who found it.** The test of the fixes to answers.

**How it showed.** A node lost its honest links, and denied a certified block for 9 s.

**The cause.** Few links were noticed only at marks that are 5 s apart.

**The fix.** Losing a link is a gap if those that are left hold a third of the stake at most.

**Tests.** `behind_nat_one_liars_list_is_not_a_quorums`.

**What it cost.** A reading through relays.
