# N-keep4: a follower calls a fresh block expired

**Who found it.** A tester, in the mends of W12 and W13. `1192605` has it too.

**How it showed.** On a fast chain, a follower called a certified block expired that was seconds old. Its upstream had been down when the block came.

**The cause.** An upstream's silence was taken for evidence, but an upstream does not look for a root that it has no record of.

**The fix.** A follower needs the promised time to be over, or an upstream's word. An upstream that has deleted a root asks its own peers when a follower looks
for it, and sends Expired once it would say that itself.

**Tests.** `a_root_that_it_has_deleted_is_expired_only_on_an_upstreams_word`, in `follower/tests.rs`.

**What it cost.** A new optional message. Without that word a follower says `catching_up`. It still does not get a block of which its upstreams have no record.
