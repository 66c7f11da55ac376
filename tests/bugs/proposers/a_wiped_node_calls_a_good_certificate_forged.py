"""The chain has given a second validator set. One validator is wiped, and starts before its network
is back.

It has heard no peer and is not ready. Yet it judges a certificate of the second set by the first,
and answers 422 `bad_certificate`, which is final. With `--control` it keeps its disk."""

import os
import time

from dag import Network, conclude, cut, word


def trial(has_trigger):
    with Network(4, "--proposers-per-slot", "all", "--slot-ms", 500) as network:
        network.start_all()

        def slot():
            return int((time.time() - network.genesis) * 2)

        second = network.epoch(slot() + 4, network.nodes, proposers_per_slot="all")
        assert all(
            network.insist(node, "/v1/epochs", second)[0] in (200, 204) for node in network.nodes
        )
        time.sleep(4)
        root = network.publish(0, slot(), os.urandom(2000))
        status, certificate = network.certificate(0, root, threshold="two_thirds")
        assert status == 200 and network.call(3, "/v1/certificates/verify", certificate)[0] == 200

        is_kept = True
        for is_cut in (False, True):
            network.kill(3)
            if has_trigger:
                network.wipe(3)
            cut([3] if is_cut else [])
            network.start(3)
            began, last = time.monotonic(), None
            while (elapsed := time.monotonic() - began) < 6:
                answer = network.call(3, "/v1/certificates/verify", certificate)
                if word(answer) != last:
                    last = word(answer)
                    print(
                        f"{'cut off' if is_cut else 'connected'}, {elapsed:.2f} s after its start:"
                        f" {last}; ready: {network.is_ready(3)}"
                    )
                is_kept &= answer[0] != 422
                time.sleep(0.01)
        return is_kept


conclude(trial)
