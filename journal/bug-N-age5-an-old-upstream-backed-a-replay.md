# N-age5: an upstream of 1192605 backed a follower's replay

**Who found it.** A tester.

**How it showed.** The follower deleted a confirmed supply, though its other upstream said that the chain was 400 slots further.

**The cause.** That release does not say that it is behind, and the earliest slot of any upstream counted.

**The fix.** Bare slots count only if no upstream in touch gives more, and then the furthest does.

**Tests.** `the_bare_slot_of_an_earlier_release_…`, in `follower/tests.rs`.

**What it cost.** A follower whose upstreams all run `1192605`, and all replay with it, still counts those heights, as it did under that release.
`known_issue_n_age5_…` shows that.
