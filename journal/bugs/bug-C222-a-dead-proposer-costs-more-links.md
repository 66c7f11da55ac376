# C222: a dead proposer costs a few validators over 200 links (open)

**Who found it.** The scenario `attacks/dead-proposer-dial-storm`.

**How it showed.** Among 400 validators, six had over 200 links, and one 238. The bound is 200, which release 0.2.0 keeps on this seed. The mean kept its bound, and every block its deadline.
On seed 2, the release has one validator over the bound, with 205, and this build five, with up to 244. So it is a regression.

**The cause.** It is not the death. The eight validators with over 142 links are exactly those that have a turn, and two of the six over the bound have theirs before the first block. One of those sent [claims](../one-claim-for-a-slot.md) to 85 voters,
whose links come on top of its lane and its sample. Without claims the bound had [almost no margin](../regressions-beside-the-credit.md).

**The fix.** None has been tried. [The gate on optional dials](../one-budget-for-repair.md) cannot help, since these dials are needed and no CPU is short. A proposer could draw its sample among its voters, which would change every run of a large set.

**Tests.** That scenario, with its seed and limits, is expected to break `Link` and no other check. So nothing requires its bound on the mean meanwhile.
