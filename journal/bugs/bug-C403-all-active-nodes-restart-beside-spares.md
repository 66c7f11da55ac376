# C403: a restart of all active nodes beside advertising spares stops one key (open)

**Found by** the test of the fixes for lost marks.

**How it showed.** For one key the old host said `awaits_promotion`, and the spare `no_quorum`, for over 80 s. It is older than those fixes.

**Cause.** Not traced. The spares can dial only the roster's addresses, where hosts stand by. One old host hears no twin and keeps its links, so its own spare reaches nobody.

**Fix.** None was tried.

**Test.** `test_every_key_signs_after_all_active_nodes_restart_at_once` is expected to fail.
