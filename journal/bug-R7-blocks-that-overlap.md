# R7: blocks that overlap

**Two full blocks: impossible.** If each takes 1.3 s of a link and they come 0.5 s apart, the link has carried both 2.1 s after the second at the soonest. The other order ends 2.6 s after the first.
`faults/late-block-overlap` holds the second to 2.5 s.

**Small blocks behind a large one: open.** Blocks of 100 kB come four times a second, and one of 3 MB among them. On links of 10 Mbps small ones take up to 2.8 s (simulated). Behind 2 MB a small one passed 2 s in few runs.
A receiver [reserves its downlink](one-scheduler.md#the-receiver-reserves-its-downlink) for the large block, and that page has the other orders that were tried.

**A hostile block just ahead: open.** One of 2 MB that is 5.5 s late makes the next, honest one take 2.5 to 2.6 s at 12.5 Mbps (simulated, three seeds). A node cannot tell it from an honest late block, and serves them as they began.
To put the punctual block first would mend this, and make honest late blocks later. That was not tried. A block that came a slot early, or only 0.1 s ahead, left the honest one within 2 s in 15 runs.

**Tests.** `R7-small-blocks-behind-a-large-one.toml` and `R7-a-hostile-block-just-ahead.toml` in `scenarios/known-issues`, which are expected to fail.
