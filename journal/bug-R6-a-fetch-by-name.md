# R6: a fetch by name takes over 2 s

The guarantees allow 12 s for a block that is fetched by name, which is how one comes when only k chunks are left.

**Where 2 s are impossible.** Each of the k chunks must leave a holder at least once. So holders whose uplinks add up to U need B / U: for 16 MB that is 2 s at 64 Mbps, and k chunks may rest on one slower link.
A holder at 100 Mbps needs 1.28 s, but cannot tell an honest asker from a leech. With one leech it needs 2.56 s to be sure that the honest one is served. That is [M7](bug-M7-single-chunks-starve-old-blocks.md).

**Open** where the links would do. Six of 16 lose their disks and ask for 2 MB that the other ten hold. Every link moves that in 1.3 s, and the last takes 2.3 to 3.1 s (simulated, 5% loss, four seeds).
The askers have just started, and must find the header and its holders before they ask. No fix was tried.

**Test.** `scenarios/known-issues/R6-a-fetch-by-name.toml`, which is expected to fail.
