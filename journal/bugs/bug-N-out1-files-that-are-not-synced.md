# N-out1: `swell get --out` exits with 0 before its file is safe

**Who found it.** A tester, by reading.

**How it showed.** The command succeeded on a file that cannot be synced. A power cut, or an error that a file system gives only at the close, would have left less than the block. `publish --certificate` did the same.

**The cause.** Both wrote the file and no more.

**The fix.** Both sync a regular file and its folder, and fail if that does.

**Tests.** `get_fails_if_its_file_cannot_be_synced`.

**What it cost.** Two syncs.
