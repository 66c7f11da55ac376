# C15: forged second packets, keys of small order, and port 0

| how it showed | cause | fix |
|---|---|---|
| A forged Version Negotiation or Retry ended a handshake | only a datagram's first packet was looked at | `endpoint.rs` walks them all, and drops the datagram |
| A host with no secret connected as a validator whose key has small order | TLS's check of signatures is not strict | such a key is a stranger's, at both ends of a handshake |
| One datagram from port 0 turned segmentation offload off | quinn-udp takes any refused send for a lack of offload | port 0 is ignored, and offload ends only if a refused burst can be sent one by one |

A roster with such a key is still taken. Refusing it would let one validator's registration keep every node from taking the epoch, or from starting.

**Tests.** `transport/tests/hostile/unkeyed.rs`: `a_version_negotiation_behind_…` and `a_retry_behind_…`; `quic::tests`; and `socket::tests`.

**Cost.** None was measured. The fallback for a device without offload has no test, since loopback has it.
