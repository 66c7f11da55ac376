# C1: whoever listens at a roster address freezes every node that dials it

**How it showed.** A host with no key answered a dial with a Retry whose token had 1,090 bytes, and then sent a few PINGs. The network thread
of each dialler hung for 10 to 16 s, at every dial. The same two datagrams made `swell doctor` send 1 GB.

**Cause.** Every Initial packet repeats the token, and that left no room for the acknowledgement. quinn leaves it out, still owes it, and so
writes empty packets until its limit of 2^23. `Session::drain` and the probe both polled it until it had no more.

**Fix.** Either of two rules is enough for this way in.

- `endpoint.rs` shows QUIC no Retry of over 256 bytes, and none that follows another packet. The longest acknowledgement then always fits.
- `drain` counts the datagrams that hold nothing of ours. After 64 in a row the session is cut off, in whatever stage it is and whatever
  brought that about. A probe sends 32 datagrams in all.

Only stopping the loop for one turn was not chosen: each further datagram for that connection would start it again.

**Tests.** `transport/tests/hostile/unkeyed.rs`: `a_retry_with_a_long_token_…`, `a_connection_on_which_quic_writes_without_end_…`, which goes round the
first rule, and `a_probe_sends_only_a_few_…`. With real processes, no status call now hangs, and the doctor sends 6 kB.

A peer that writes QUIC at random found 122 endless drains in 34,199 runs. It now finds none in 162,078, of which 53,067 were without the first rule. In about one run
of 230 the second rule cut off a loop that would have ended: after a change of address, quinn repeats its challenge while the next datagram does not
fit beside it, up to three times the bytes that the peer has sent from there.

**Cost.** A node cannot dial through something that answers with a longer Retry of its own. A peer whose address changes in the middle
of a block may meet that loop, and must then dial again.

**A second reader** changed a dialler's address in the middle of a block, and the second rule did cut that honest peer off. A drain now simply ends
after three of QUIC's challenges, and the link lasts; see N-edge6. So that part of the cost is gone. Loss of 30% on a path of 300 ms cut nobody off.
