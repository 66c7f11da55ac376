# O78: a command over the Unix socket failed when it was stopped and continued

**Who found it.** The test of the clients.

**How it showed.** After SIGSTOP and SIGCONT, a waiting `swell get` exited with 1.

**The cause.** A read with a timeout is then interrupted, and was not repeated.

**The fix.** It is repeated.

**Tests.** `test_a_get_over_the_unix_socket_outlasts_a_pause`.
