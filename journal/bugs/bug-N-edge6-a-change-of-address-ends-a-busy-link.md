# N-edge6: a change of address ends a busy link

**How it showed.** In the transport's tests, a NAT gave a dialler a new address while 40 packets went each way in a millisecond, and one end cut the other off.

**Cause.** For a round trip, QUIC puts a challenge in every packet to the new address. The end that had moved charged each to an allowance of 512 frames.
Where a packet left no room for a challenge, QUIC wrote challenges alone, and met the limit that came with C1.

**Fix.** One challenge is free with each datagram. Answers are still paid for by their bytes. And a drain ends after three challenges that hold nothing of ours.

**Test.** `a_dialler_whose_address_changes_in_the_middle_of_a_block_keeps_its_link`, which fails without either half.

**Cost.** A peer can make QUIC write one answer for each datagram that it sends. Beyond its allowance those do not leave.
