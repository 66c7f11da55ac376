# C91: a validator behind NAT could not drain

**Who found it.** The review of the drain.

**How it showed.** If the validators with an address held a third of the stake or less, its drain lasted until its blocks had expired.

**Cause.** Offers and confirmations went only on links, and two nodes behind NAT have none.

**Fix.** They also go as signed letters, through a common peer. A block is offered in that way once a linked peer has it. Such a confirmation counts while its signer answers fresh questions, from the same process and with no loss from its disk.

**Tests.** `a_node_behind_nat_drains_though_…`, `a_relayed_confirmation_ends_with_its_signers_process_or_disk`.

**Cost.** One message in wire version 4. The drainer notices only after up to 5 s that such a confirmer has gone.
