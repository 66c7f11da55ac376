# C62: a secret from a pipe

**Found by** the test of field use.

**How it showed.** A key or token from a named pipe hung the start, or the API at the next reload.

**Cause.** The file was opened again, to sync it and to look for changes.

**Fix.** A pipe is read once and never synced. A reload reads secrets on another thread.

**Test.** `endings::a_key_from_a_pipe_is_read_once`.

**Cost.** None.
