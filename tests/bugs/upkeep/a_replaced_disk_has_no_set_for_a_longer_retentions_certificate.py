"""After a lowered retention, a replaced disk gives no certificate for an owed block of a past set.

A block is certified under a retention of 1,000 slots. A new epoch begins, and the retention is
lowered to 100. In slot 150 one disk is drained and replaced, as the manual says. The node is ready,
has the block and its header, and has both epochs in its roster. Yet it refuses the certificate
with 409 `no_validator_set`, which no client repeats. It gave it before, and its peers still do.

Promise: P36, "Any validator or follower gathers a certificate for any retained block". "A block
stays owed for the retention under which it was confirmed, even if that is lowered."
Cause, by reading: `keep_sets` (custody/src/keeper/expiry.rs) holds an expired set only for the
ledger's claims. An empty ledger lets it go before the lists bring the prolonged blocks, and
nothing reads it again, so `epoch_of` (node/src/handle/certificates.rs) finds none.

The control restarts the node on its disk.
"""

from upkeep import Network, conclude, fill, replace_disk, restart, until


def trial(has_trigger):
    flags = ("--told-slots", "--schedule", 0, "--slot-ms", 50, "--retained-slots", 1000)
    with Network(4, *flags) as net:
        net.start_all()
        root = fill(net, range(1, 4))[2]
        net.change_roster("--at-slot", 10)
        fill(net, range(4, 20))
        restart(net, net.validators, retained=100)
        net.reach(19)
        net.ready(*net.validators)
        fill(net, range(20, 151))
        assert net.certificate(1, root) == "certified"
        if has_trigger:
            replace_disk(net, 1, 150)
        else:
            restart(net, [1])
        fill(net, range(151, 160))
        net.ready(1)
        is_given = until(lambda: net.certificate(1, root) == "certified", 15)
        print("nodes 1 and 2 say:", net.certificate(1, root), net.certificate(2, root))
        return is_given


conclude(trial)
