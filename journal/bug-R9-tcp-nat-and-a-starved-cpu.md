# R9: bulk TCP, NAT and a starved CPU

Shared uplinks, a proposer's slow disk and blocks over 46 MB are in [T7](bug-T7-honest-networks-pass-2-s.md).

**While a node is starved of CPU: impossible.** It must decode and encode a block again before it may call it available, and no protocol gives it the cycles for that.
**Afterwards: mended.** It had underrated its downlink, and blocks took 2 to 6 s. Test: `scenarios/links/downlink-believed-at-a-fiftieth.toml`.

**Bulk TCP: open.** With a greedy flow on a link of 12.5 Mbps, blocks of 2 MB take 2.4 to 2.8 s (simulated, four seeds). They need 64% of that link for their bare bytes alone, and [TCP keeps a share](sharing-with-tcp.md).

**Over half behind NAT: open.** With three quarters of 32, the slowest pairs take 2.4 to 3.4 s (simulated, four seeds). Validators behind NAT cannot link to each other, so the rest must send them everything.
Only [hole punching](awkward-networks.md#nat-an-entry-must-be-reachable) would lift that, and it is not built.

**Tests.** `R9-beside-bulk-tcp.toml` and `R9-three-quarters-behind-nat.toml` in `scenarios/known-issues`, which are expected to fail. No fix was tried for either.
