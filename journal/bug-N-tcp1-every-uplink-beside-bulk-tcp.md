# N-tcp1: where bulk TCP fills every uplink, blocks miss even the 12 s

**How it showed.** While [N-seed2](bug-N-seed2-a-followers-upstream-beside-tcp.md) was traced. Eight validators have 12.5 Mbps, and bulk TCP keeps a queue of 0.3 s on each uplink. Blocks of 2 MB took 8.4 s in the median and up to 20 s,
where the links need 1.3. At `702784d` they took 13 and 25 s (simulated, one seed).

**Cause.** Not traced. It is probably that of [R9](bug-R9-tcp-nat-and-a-starved-cpu.md): a node yields to a queue that another has built.

**Fix.** None has been tried.

**Test.** `scenarios/known-issues/N-tcp1-every-uplink-beside-bulk-tcp.toml`, which is expected to fail.
