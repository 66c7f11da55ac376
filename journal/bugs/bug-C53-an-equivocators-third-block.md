# C53: an equivocator's third block

**Found by** the test of proofs.

**How it showed.** A proposer signed six roots in a slot. With no client asking, validators kept up to four of the blocks, where two are promised.

**Cause.** Each node takes its own first two roots, and then every root that over a third of the stake lists.

**Fix.** A root that over a third holds may be certified, so every node must still list it. But a validator that has not signed for the block need not keep it.
It takes only the header, lists that for its peers, and raises `lagged` in place of the verdict, which the promise of events allows. It fetches the block for a client or a drain, and a client's get then leaves a pin.

**What failed first.** An earlier attempt took only the header too, and the blocks still came. A claim of a header made the node's lane owed, and was saved as evidence, which a restart read as a whole copy.

**What is left.** A disk that lacks the slot's first two blocks may be an old or emptied one, whose key has signed for any of the roots. So a node that was away takes each root that over a third lists.
Refusing those would leave a wiped node ready without a block that it has confirmed. A follower must get every block that an upstream has.

**Tests.** Its script, and `a_validator_keeps_two_blocks_of_an_equivocators_slot_and_lists_all`. `known_issue_c53_…` shows what is left.

**Cost.** A certified third root has no verdict event until a client asks, which the guide to embedding promises and the known issues list. It gets a certificate of two thirds only from those who took it among their first two.
