# N-carry4: under a ceiling, an overdue block lacks its quarter of the downlink (open)

**Who found it.** A tester. `1192605` has it too.

**How it showed.** Seven validators had `max_down_mbps` 10, and live blocks took nine tenths of that. An old block of 2 MB had not come after 40 s, while every live block came within 0.5 s.

**The cause** (by reading). The ceiling scales every peer's grant alike. A grant is for all that a peer sends, and the peer fills it with live blocks first. So the share that the backstop raises for an overdue block goes to them.

**Not mended.** With their framing the live blocks take 97% of the ceiling, so the old block can gain only what they lose. Two changes were tried and undone (simulated, three seeds):

| | catching up took, s | the worst live block, s |
|---|---|---|
| as it is | 20, 21, 37 | 3.0, 2.1, 2.1 |
| the ceiling does not scale the overdue share of a grant | 20, 21, 38 | 3.0, 2.2, 3.0 |
| a sender gives a peer's old block every fourth piece for that peer | 19, 19, 25 | 8.1, 7.0, 11.9 |

With the first, live blocks fill the larger grant. With the second they fall late, and it seems that they then share the overdue blocks' quarter. Neither helped with live blocks of 0.96 MB (14 to 18 s).
An operator can give the ceiling a third more than the chain's blocks need.

**Test.** `scenarios/known-issues/N-carry4-an-old-block-under-a-ceiling.toml`, which is expected to fail.
