# O465: settings with no effect got no refusal

**Found by** the test of the operator's tools.

**How it showed.** A node started with `guard_user` and no `guard`, and signed under `peers`. A follower took any `guard`. A sentry took 32 bytes that no node can prove.

**Cause.** Each setting was read only where it was used.

**Fix.** Each stops the start, and says what to do. A config that names `peers` or `local` may keep etcd's settings, since the manual's way to leave a guard does that.

**Test.** `a_guard_that_would_not_be_used_…`.

**Cost.** Such a config must be corrected before an upgrade.
