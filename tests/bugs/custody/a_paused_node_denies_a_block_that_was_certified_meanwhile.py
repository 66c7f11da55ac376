"""Told slots, ten validators, default settings. Three are paused for four seconds, and a block is
certified meanwhile.

After that a client asks each of the three, on an open connection, for the block's header and for
its slot's blocks. When the node goes on, it may answer by the time from before its pause: 404
`missing`, and an empty list. That is a race, so it is tried 25 times. With --control the client
asks half a second after the node has gone on."""

import http.client
import json
import os
import signal
import time

from nodes import PORT, Network, conclude, until

PAUSED = [7, 8, 9]


def trial(has_trigger):
    with Network(10, "--told-slots", "--schedule", "0") as net:
        net.start_all()

        def ask(node, connection, path):
            return connection.request(
                "GET", path, headers={"Authorization": "Bearer " + net.tokens[node]}
            )

        def tell_all(what):
            return [net.process[node].send_signal(what) for node in PAUSED]

        for slot in range(1, 26):
            net.advance(slot)
            net.ready(net.nodes)
            until(
                lambda: all(
                    net.call(node, f"/v1/blocks/{'ab' * 32}/header")[0] == 404 for node in PAUSED
                ),
                30,
                "a node has not caught up",
            )
            connections = [
                (node, kind, http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=20))
                for node in PAUSED
                for kind in (0, 1)
            ]
            for node, _, connection in connections:
                ask(node, connection, "/v1/drain")
                connection.getresponse().read()
            tell_all(signal.SIGSTOP)
            time.sleep(3)
            root = net.publish(0, slot, os.urandom(2000))
            time.sleep(0.8)
            if not has_trigger:
                tell_all(signal.SIGCONT)
                time.sleep(0.5)
            paths, wrong = [f"/v1/blocks/{root}/header", f"/v1/slots/{slot}/blocks"], False
            for node, kind, connection in connections:
                ask(node, connection, paths[kind])
            time.sleep(0.1)
            tell_all(signal.SIGCONT)
            for node, kind, connection in connections:
                reply = connection.getresponse()
                answer = json.loads(reply.read())
                connection.close()
                if reply.status == 404 or answer.get("blocks") == []:
                    print(
                        f"pause {slot}, node {node}: {paths[kind].replace(root, 'ROOT')} gives"
                        f" {reply.status}, {answer.get('error') or 'with no blocks'}"
                    )
                    wrong = True
            if wrong:
                return False
        return True


conclude(trial)
