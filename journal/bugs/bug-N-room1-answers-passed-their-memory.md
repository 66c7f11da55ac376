# N-room1: after the limit on blocks was lowered, answers could pass their memory

**Found by** reading the documents against those of `1192605`. N-tool9's fix had brought it.

**How it showed.** With `max_block_bytes` lowered from 12 MB to 1 MB, three clients that read nothing held 36 MB, where 32 are promised.

**Cause.** So that a block larger than the whole budget could be sent, every answer was charged a quarter of it at most.

**Fix.** An answer is charged its length. Only one that is longer than the budget is charged less, namely just over half of it, so that one such goes at a time.
At first it was charged all of it, and a tester found that 47% of the gets of small blocks had 429 meanwhile.

**Test.** `answers_keep_to_their_memory_once_the_limit_is_lowered` in `crates/swell/tests/cli/clients.rs`.

**Cost.** While such a block is being sent, a get of another like it has 429, and others have half of the memory.

**What is left.** That one block passes the bound, since it is checked whole before any of it is sent. Refusing it was N-tool9. Test: `known_issue_n_room1_…`.
