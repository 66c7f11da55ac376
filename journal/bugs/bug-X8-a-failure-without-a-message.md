# X8: a test failed in CI, and its message was lost (open)

**How it showed.** CI failed `no_sequence_of_calls_stops_a_node` once, on a starved host. The log's end did not have the message.

**Cause.** Not found. The build of `2e02cc78` passed eight runs on starved cores, and six in which its threads were stalled at random. Heavier stalls only ran into the test's time limit.
The number of sets that the test leaves in a node depends on timing, so [C34](bug-C34-the-257th-set-halts-a-chain.md) is a candidate. Nothing shows that it was the cause.

**Change.** `.ci/run` ends with every failing test's message, so the next failure will name its assertion.

**Cost.** None.
