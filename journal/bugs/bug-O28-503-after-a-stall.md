# O28: a short stall made `/header` say 503

**Found by** `a_deleted_directory_is_a_fault_…`, on an overloaded machine.

**How it showed.** A healthy node refused to give the header of a block that it had just saved.

**Cause.** Since W41, a stall or a leap of the slot has the node read its peers' lists again, and it answered before they had come.

**Fix.** While it has a quorum, a question about headers waits up to 2 s for that.

**Tests.** `a_question_about_headers_waits_out_…` in `crates/node/tests/nodes/catching_up.rs`.

**Cost.** A lasting 503 can take 2 s.
