"""The roster gets an epoch of the same four validators at slot 20. Node 0 reloads a copy that ends
after that epoch's first validator. Well before slot 20 it is given the whole file, and reloaded. It
keeps the set of one. From slot 20 it is ready, and signs in the others' turns.

With --control the first copy is whole."""

import os
import re
import signal
import subprocess
import time

from rig import SWELL, Network, conclude, happens


def trial(has_trigger):
    with Network(4, "--told-slots") as net:
        assert all(net.start(node) for node in net.nodes)
        net.advance(1)
        net.ready(net.nodes)
        subprocess.run(
            [SWELL, "roster", "change", net.roster, "--at-slot", "20"],
            check=True,
            capture_output=True,
        )
        whole = open(net.roster).read()
        end = [it.start() for it in re.finditer(r"\[\[epoch\.validators\]\]", whole)][-3]
        for text, nodes in ((whole[:end] if has_trigger else whole, [0]), (whole, net.nodes)):
            open(net.roster, "w").write(text)
            for node in nodes:
                net.process[node].send_signal(signal.SIGHUP)
            time.sleep(2)
            print(net.log(0).splitlines()[-1])
        net.advance(20)
        time.sleep(8)
        is_ready = happens(lambda: net.is_ready(0), 10)
        print("/readyz in slot 20:", *net.call(0, "/readyz"))
        shared = []
        for slot in range(21, 27) if is_ready else []:
            net.advance(slot)
            signers = [
                node
                for node in net.nodes
                if net.call(node, f"/v1/slots/{slot}/block", os.urandom(2000))[0] == 200
            ]
            shared += [(slot, signers)] if len(signers) > 1 else []
        print("slots that two nodes have signed:", shared)
        net.kill(0, signal.SIGTERM)
        if net.start(0):
            net.advance(27)
            happens(lambda: net.is_ready(0), 8)
            print("/readyz after a restart with the whole file:", *net.call(0, "/readyz"))
        return not shared


conclude(trial)
