# N-tool2: every validator counted others' repeated blocks as its own

**Who found it.** A tester.

**How it showed.** On a chain of empty blocks, each of four validators showed 12 as `published` and 3 as `dispersed`, so the critical alert fired everywhere.

**The cause.** A verdict that took no time was taken for that of the node's own block. Bytes that it already held took none either.

**The fix.** Any other block takes a microsecond at least, as a verdict that is passed on to another slot did already.

**Test.** `anothers_block_takes_some_time_though_its_bytes_are_here_already`, in `catalog/tests.rs`.

**What it cost.** Nothing.
