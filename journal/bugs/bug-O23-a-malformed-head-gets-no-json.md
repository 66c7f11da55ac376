# O23: a malformed head gets no JSON

**Found by** the test of clients.

**How it showed.** A head over 16 kB, or a path with a space, was refused with an empty body.

**Cause.** hyper writes those answers before the router sees the request.

**Fix.** What is written while no answer of the router is under way is hyper's own, and is replaced by a `bad_request` in JSON.

**Tests.** `a_head_that_cannot_be_read_is_refused_in_json`.

**Cost.** None.
