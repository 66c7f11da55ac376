# R9: bulk TCP, NAT and a starved CPU

Shared uplinks, a proposer's slow disk and blocks over 46 MB are in [T7](bug-T7-honest-networks-pass-2-s.md).

**While a node is starved of CPU: impossible.** It must decode and encode a block again before it may call it available, and no protocol gives it the cycles for that.
**Afterwards: mended.** It had underrated its downlink, and blocks took 2 to 6 s. Test: `scenarios/links/downlink-believed-at-a-fiftieth.toml`.

**Bulk TCP: open.** With a greedy flow on a link of 12.5 Mbps, blocks of 2 MB take 2.4 to 2.8 s (simulated, four seeds). They need 64% of that link for their bare bytes alone, and [TCP keeps a share](../sharing-with-tcp.md).
The late blocks of the test are those whose proposer shares its uplink, and they are late for everybody. To send k chunks with their proofs in 1.7 s, and leave 0.3 s for the hops, it needs 82% of that link.

**Tried, and failed:** offering the shared link 2.5 times the estimate, and not 1.5 (`capacity.compete_gain`). Seeds 0 to 2 took 2.26 to 2.43 s, against 2.34 to 2.72. With 4 times, and a longer queue at the downlink, they took 2.27 to 2.48.
That is nearer, but takes more from TCP and mends no seed, so it was not kept.

**Over half behind NAT: open.** With three quarters of 32, the slowest pairs take 2.4 to 3.4 s (simulated, four seeds). Validators behind NAT cannot link to each other, so the rest must send them everything.
Only [hole punching](../awkward-networks.md#nat-an-entry-must-be-reachable) would lift that, and it is not built.

Without it 2 s are impossible in the test. The eight that can be dialled have 192 Mbps in all, and are busy for as long as a block takes. The bare bytes for 24 others take them 2.0 s, and 2.2 s with proofs and framing.
Giving faster lanes a larger share (`overlay.ample_uplink=4`) was tried: 2.68 to 3.42 s on seeds 0 to 2, against 2.64 to 3.46.

**Tests.** `R9-beside-bulk-tcp.toml` and `R9-three-quarters-behind-nat.toml` in `scenarios/known-issues`, which are expected to fail.
