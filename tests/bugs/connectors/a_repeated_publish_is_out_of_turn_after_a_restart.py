"""With heights and rounds, a restarted node says that its own signed slot is another validator's.

Promise: publishing the same bytes again "is harmless, and goes on waiting for dispersal. That works
while the block is retained and among the node's last 48". After a restart only the current round's
proposer need be named again (docs/embedding.md). After 504 the advice is to publish again, and both
clients repeat a publish by themselves if their node goes away.

A publish gets `not_dispersed`, since the peers are paused. They resume, the next height begins, and
the node restarts and is told of that height. The same bytes then get 403 `out_of_turn`, though the
node gives that slot's header with its own key. The control has no restart.

Cause: `Swarm::may_publish` in crates/protocol asks `is_proposer` before it looks at what it has
signed, and a restart forgets the named proposers.
"""

import signal

from cluster import Cluster, conclude


def trial(has_trigger):
    with Cluster(4, "--rounds-per-height", 10) as net:
        net.start_all()
        net.advance(10, proposer=0)
        for peer in 1, 2, 3:
            net.process[peer].send_signal(signal.SIGSTOP)
        first = net.call(0, "/v1/slots/10/block?wait=dispersed&timeout_ms=300", b"the block")
        assert first[0] == 504, first
        for peer in 1, 2, 3:
            net.process[peer].send_signal(signal.SIGCONT)
        root = net.read(1, 10, 12_000)[1]["root"]
        net.advance(20, proposer=1)
        if has_trigger:
            net.kill(0, signal.SIGTERM)
            net.start(0)
            net.advance(20, proposer=1)
            net.ready(0)
        assert net.client(0).header(root)["proposer"] == net.keys[0]
        status, answer = net.call(0, "/v1/slots/10/block?wait=dispersed", b"the block")
        print("the same bytes again:", status, answer.get("message", ""))
        return status == 200


conclude(trial)
