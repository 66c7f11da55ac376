# N-ready5: a liar could end the doubt of a peer that had lost its headers

**How it showed.** Scripted. A peer had lost `aside`, and was unsure because of a stand-in. A liar signed the same bytes. The peer then vouched for the true proposer, and wrote a list that passed for whole.

**Cause.** A stand-in was taken to hide nothing once any header for its root was aside.

**Fix.** That exception is gone.

**Test.** `a_liars_header_for_the_same_bytes_…` in `swarm/tests/readiness.rs`.

**Cost.** Such a peer stays unsure for those few slots even if it is shown the true header, unless it can judge it and its slot is the stand-in's.
