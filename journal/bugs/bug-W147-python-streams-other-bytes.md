# W147: Python streams other bytes than its source gives

**Found by** the test of the fixes to sets and clients.

**How it showed.** A decoding reader's raw file was signed. A pause in a pipe that does not block was taken for its end.

**Cause.** The fix of C94 called any `read1`, which wrappers pass on. No read told a pause from the end.

**Fix.** Only a buffered file's `read1` is used. A source that does not block is refused at its first pause.

**Tests.** Its script.

**Cost.** None.
