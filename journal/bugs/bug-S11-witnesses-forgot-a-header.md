# S11: witnesses that restarted forgot a header

**Found by** the test that checks a record of requests.

**How it showed.** A proposer died with its disk in mid-block, and its peers were restarted. It signed the slot again.

**Cause.** A live header's span waited 30 s to be written, and custody saves a header only with chunks.

**Fix.** Spans are written at a stop. Up to 128 keys, they are also written within 250 ms while a block is on its way.

**Tests.** `a_witness_that_stops_keeps_a_header_…` in `crates/node/tests/nodes/signing.rs`, and `the_span_of_a_block_that_is_still_on_its_way_…` in `crates/signing/tests/signer/evidence.rs`.

**Cost.** Up to one more small sync for each block. A crash within those 250 ms still loses the header.
