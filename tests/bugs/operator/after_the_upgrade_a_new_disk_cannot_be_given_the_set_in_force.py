"""The chain gave the previous release a set in which one small validator has a bad address. After
the upgrade all go on with that set. One then replaces its disk by the book. The chain must give the
set again, the node refuses it, and is never ready.

In the control that validator's address is good."""

import os

from operators import PORT, SWELL_OLD, Network, conclude


def trial(has_trigger):
    with Network(4, "--told-slots", "--slot-ms", 500, program=SWELL_OLD) as net:
        net.start_all(program=SWELL_OLD)
        entries = [
            {"key": key, "address": f"127.0.0.1:{PORT + node}", "stake": 10}
            for node, key in enumerate(net.keys)
        ]
        small = net.join()
        entries.append(
            {
                "key": net.keys[small],
                "address": f"{'tcp://' * has_trigger}127.0.0.1:{PORT + small}",
                "stake": 1,
            }
        )
        epoch = {
            "first_slot": 3,
            "seed": os.urandom(32).hex(),
            "schedule": [1],
            "validators": entries,
        }
        assert all(net.call(node, "/v1/epochs", epoch)[0] == 204 for node in net.nodes)
        net.advance(4)
        for node in net.nodes:
            net.stop(node)
        net.start_all()
        net.advance(10)
        net.ready(net.nodes)
        net.publish(1, 10, os.urandom(3000))
        assert net.swell(0, "drain", "--timeout", 30)[0] == 0
        net.stop(0)
        net.wipe(0)
        net.start(0)
        print("giving the set again:", *net.call(0, "/v1/epochs", epoch))
        net.advance(11)
        code, _ = net.swell(0, "status", "--wait-ready", 30)
        print(f"swell status --wait-ready exits with {code}; /readyz:", *net.call(0, "/readyz"))
        return code == 0


conclude(trial)
