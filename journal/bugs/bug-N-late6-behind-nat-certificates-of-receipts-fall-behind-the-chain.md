# N-late6: behind NAT certificates of receipts fall behind the chain

**Who found it.** The test of the fixes for late blocks.

**How it showed.** At 20 blocks a second, with 10 of 14 behind NAT, 69% of the requests timed out.

**The cause.** Each asker named the same signers to four forwarders, which charged it for every receipt.

**The fix.** One forwarder is tried first. It charges for each message, and nothing for asking about a fresh block.

**Tests.** `one_forwarder_is_tried_first_for_a_few_receipts`.

**What it cost.** A first forwarder that fails costs 750 ms.
