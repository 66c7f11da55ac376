# O491: the DAG example waited for a turn that was lost

**Found by** the nightly job.

**How it showed.** After a validator crashed and lost its host, `examples/dag_mempool.py` stood still for a minute and failed.

**Cause.** Since [claims](../one-claim-for-a-slot.md), the slots that the last host could have signed are refused with 503 `turn_is_taken`. The example skipped only `already_signed`, and the client repeats a 503.

**Fix.** A round goes on without a vertex that is refused for a second.

**Test.** `test_the_dag_example_runs_after_a_disk_is_replaced`.

**Cost.** A second for each lost slot.
