# R6: a fetch by name takes over 2 s

The guarantees allow 12 s for a block that is fetched by name, which is how one comes when only k chunks are left.

**Where 2 s are impossible.** Each of the k chunks must leave a holder at least once. So holders whose uplinks add up to U need B / U: for 16 MB that is 2 s at 64 Mbps, and k chunks may rest on one slower link.
A holder at 100 Mbps needs 1.28 s, but cannot tell an honest asker from a leech. With one leech it needs 2.56 s to be sure that the honest one is served. That is [M7](bug-M7-single-chunks-starve-old-blocks.md).

**Open** where the links would do. Six of 16 lose their disks and ask for 2 MB that the other ten hold. Every link moves that in 1.3 s, and the last takes 2.3 to 3.1 s (simulated, 5% loss, four seeds).
The askers have just started, and must find the header and its holders before they ask.

**Where the time goes,** at the last asker of the test's seed. Its first link is up after 0.47 s, and it has the header at 0.57. That peer is an asker too, so the first claim of k chunks comes at 1.09.
From the first to the last, the chunks then take 1.6 s. That leaves 0.4 s of the 2 for a handshake and three more round trips: for the header, the claim and the first chunk.
With round trips of over 0.1 s they do not fit. The bare bytes need 1.3 s, so it is not shown to be impossible.

**Tried, and failed.** On seeds 0 to 3 the last asker took 2.32 to 3.19 s. When it dialled everybody at once, and did not first wait for those with lower keys, it took 2.66 to 3.26.
With twice the window too (`fetcher.window_ms=800`), it took 2.87 to 3.25. A request that needs no header or claim first was not tried.

**Test.** `scenarios/known-issues/R6-a-fetch-by-name.toml`, which is expected to fail.
