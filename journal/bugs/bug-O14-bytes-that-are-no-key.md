# O14: bytes that are no key

**Found by** the test of field use.

**How it showed.** A mistyped key was taken for a follower or an upstream.

**Cause.** Only its length was checked.

**Fix.** It is checked as a validator's is.

**Test.** `mistakes::followers_and_upstreams_need_real_keys`.

**Cost.** A config with such a key no longer starts.
