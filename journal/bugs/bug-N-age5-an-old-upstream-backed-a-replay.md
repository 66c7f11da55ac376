# N-age5: an upstream of 1192605 backed a follower's replay

**Who found it.** A tester.

**How it showed.** The follower deleted a confirmed supply, though its other upstream said that the chain was 400 slots further.

**The cause.** That release does not say that it is behind, and the earliest slot of any upstream counted.

**The fix.** A bare slot backs no height. At first it still did where no upstream gave more, which left [N-more2](bug-N-more2-a-bare-slot-was-passed-on-as-backed.md) and [N-more4](bug-N-more4-a-follower-of-702784d-counted-its-own-replay.md).

**Tests.** `the_bare_slot_of_an_earlier_release_…` and `upstreams_of_an_earlier_release_back_no_height_…`, in `follower/tests.rs`.

**What it cost.** Disk at a follower whose upstreams all run that release: [N-age6](bug-N-age6-nothing-is-deleted-in-a-mixed-network.md).
