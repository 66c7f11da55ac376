# N-carry4: under a ceiling, an overdue block lacks its quarter of the downlink (open)

**Who found it.** A tester. `1192605` has it too.

**How it showed.** Seven validators had `max_down_mbps` 10, and live blocks took nine tenths of that. An old block of 2 MB had not come after 40 s, while every live block came within 0.5 s.

**The cause** (by reading). The ceiling scales every peer's grant alike. A grant is for all that a peer sends, and the peer fills it with live blocks first. So the share that the backstop raises for an overdue block goes to them.

**Not mended,** and no change was tried. It would take a grant, or a reservation, for the old block itself.

**Test.** `scenarios/known-issues/N-carry4-an-old-block-under-a-ceiling.toml`, which is expected to fail.
