# M100: pieces outrun their headers on full cores, and the set stays late

**Found by** the study of short CPU, on real processes.

**How it showed.** Sixteen nodes that were offered twice what their cores carry dropped 2 to 10% of their datagrams unchecked. After 5 s on a quarter of their cores, the p99 was often never within 2 s again.

**Cause.** Grants and windows follow the link, so up to 2 s of work waited in the socket. Messages waited behind it, and were then declined. Pieces went on without their headers.

**Fix.** A host with full cores gives its senders windows by time, and they keep the rest. [The queue at the sender](../the-queue-at-the-sender.md) has the design.

**Tests.** `blocks_are_accepted_and_on_time_again_soon_after_a_shortage_at_all_nodes`, and those of `links/cpu_windows` and `capacity/socket.rs`.

**Cost.** One new message, which such a host sends about twice a second to each sender.
