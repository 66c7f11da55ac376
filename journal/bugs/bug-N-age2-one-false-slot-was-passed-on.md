# N-age2: a follower passed one false slot on as proven

**Who found it.** A tester, in the mend of N-api3.

**How it showed.** An upstream of `1192605` had a false slot. Its follower's follower called the current block expired.

**The cause.** The follower passed on the bare slot of its best upstream, though it needs two for itself.

**The fix.** For such an upstream it passes on what it goes by itself.

**Tests.** `the_bare_slot_of_an_earlier_release_…`, in `follower/tests.rs`.

**What it cost.** Nothing.
