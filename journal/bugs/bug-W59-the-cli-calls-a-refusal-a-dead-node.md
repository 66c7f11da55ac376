# W59: the cli calls a refusal a dead node

**Found by** the test of clients.

**How it showed.** `swell publish --stream` said that no validator answers, when one had refused the stream.

**Cause.** A failed write ended the request before its answer was read.

**Fix.** After a failed write, `client/guard.rs` sends nothing more and reads the answer.

**Test.** `endings::a_builder_that_goes_on_writing_hears_why_its_stream_was_refused`.

**Cost.** A builder that goes on writing hears of the refusal after 10 s.
