# N-age13: a follower did not ask again for headers that it had refused

**Who found it.** A tester.

**How it showed.** It was told old heights' proposers 5 s after its start, and called their headers missing for a minute.

**The cause.** It remembered those heights as listed.

**The fix.** When the chain names such a height or gives its set, the listing begins again.

**Tests.** `a_header_that_was_refused_is_asked_for_again_once_its_slot_is_scheduled`, in `follower/tests.rs`.

**What it cost.** `/header` gives 503 meanwhile.
