# C86: a roster from a pipe ends all reloads

**Found by** the test of the commands.

**How it showed.** With a roster from a named pipe, the first SIGHUP silently blocked all later ones.

**Cause.** The reload waited for ever to open the pipe. So did that of a TLS certificate.

**Fix.** A reload opens a pipe without waiting, gives its writer 5 s, and then logs an error.

**Test.** `reloads::a_reload_ends_though_nobody_writes_to_the_rosters_pipe`.

**Cost.** A writer that takes longer is not heard at a reload.
