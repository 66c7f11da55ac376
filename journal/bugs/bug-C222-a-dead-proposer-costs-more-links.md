# C222: a dead proposer costs a few validators over 200 links (open)

**Who found it.** The scenario `attacks/dead-proposer-dial-storm`.

**How it showed.** Among 400 validators, six had over 200 links, and one 238. The bound is 200, which release 0.2.0 keeps on this seed. The mean kept its bound, and every block its deadline.
On seed 2, the release has one validator over the bound, with 205, and this build five, with up to 244. So it is a regression.

**The cause.** It was not traced. The bound had [almost no margin](../regressions-beside-the-credit.md), and [claims](../one-claim-for-a-slot.md) need links to voters, so this may well be their cost.

**The fix.** None has been tried.

**Tests.** That scenario, with its seed and limits, is expected to break `Link` and no other check. So nothing requires its bound on the mean meanwhile.
