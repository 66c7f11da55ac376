# N-yard1: a chain's only validator stopped before it had saved its block

**Who found it.** A tester.

**How it showed.** The only validator published two blocks on a disk whose syncs took 1.5 s, called them available, and got SIGTERM. It exited at once with 0, and the second block was lost for good.
Even with a fast disk, its follower had neither until it was back.

**The cause.** A stop waited only for blocks that other validators were to get. Saves that are still queued a second later are dropped, since peers have those blocks.

**The fix.** A set's only validator also waits until its disk has each block that it has lately published, and while a follower is being sent one. The 6 s and the second signal apply as before.

**Tests.** `the_only_validator_is_needed_until_its_disk_has_its_block` and the next, in `swarm/tests/publishing.rs`.

**What it cost.** With a failing disk or a slow follower, such a stop can take the whole 6 s.
