# N-tool9: after the limit on blocks was lowered, a very large one got 429 for good

**Found by** a tester of the operator's tools.

**How it showed.** With `max_block_bytes` lowered from 34 MB to 4 MB, every idle node refused a get of a retained block of 34 MB as busy.

**Cause.** The memory for answers follows the limit, and that one block was larger than all of it.

**Fix.** Such an answer is charged just over half of that memory. At first none was charged over a quarter, which caused [N-room1](bug-N-room1-answers-passed-their-memory.md).

**Test.** `a_block_that_is_larger_than_the_memory_for_answers_is_served_once_the_limit_is_lowered` in `crates/swell/tests/cli/clients.rs`.

**Cost.** Such blocks go one at a time.
