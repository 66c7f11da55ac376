# N-hist14: a refill outlasts its peers' blocks (open)

**Who found it.** A random history (132056), in two runs of three.

**How it showed.** Three validators retain 100 told slots of 100 ms. One was emptied. After 40 s, at the end of a quiet spell, it was not ready, had 435 blocks to fetch and still held 75. Its peers held none.
Nothing was lost, and no answer was wrong. Whether it becomes ready later was not seen.

**The cause.** Not fully traced. On links of 10 Mbps it went on saving blocks, up to 20 a second, until a few seconds before the end, so this is largely [N-hist4](bug-N-hist4-the-status-hid-strays.md).
With told slots each stray that its lister has deleted is waited for during 12 s ([N-hist9](bug-N-hist9-waits-began-with-a-blocks-turn.md)), and each that comes late gets a whole lease.
Look first at whether such strays leave the window of 16, so that the rest are waited for in turn.

**The fix.** None was tried.

**Test.** `known_issue_n_hist14_…` in `swarm/tests/pace.rs`, which is expected to fail. There the refill outlasts the peer's last block by about 10 s.
