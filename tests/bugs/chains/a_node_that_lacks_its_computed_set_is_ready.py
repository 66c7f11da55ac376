"""Four embedded validators are in their second set, whose turns are computed. All restart, with the
first set alone. They know that they lack the set in force, and sign nothing. Yet `ready()` returns.

The control gives the set again."""

import time

from chains import Embedded, conclude


def trial(has_trigger):
    with Embedded() as net:
        nodes, first, second = range(4), "0:-:0,1,2,3:0", "10:-:0,1,2,3:0"
        for v in nodes:
            net.start(v, first)
        net.tell(nodes, "set", second)
        net.tell(nodes, "slot", 11)
        assert all(net.ask(v, "ready", 20000) == "true" for v in nodes)
        assert len(net.ask(3, "disperse", 11, 1, 3000)) == 64
        for v in nodes:
            net.kill(v)
        for v in nodes:
            net.start(v, first)
        if not has_trigger:
            net.tell(nodes, "set", second)
        net.tell(nodes, "slot", 20)
        time.sleep(4)
        ready, published = net.ask(0, "ready", 10000), net.ask(0, "publish", 20, 2, 3000)
        print(
            f"ready: {ready}; publish in its own slot: {published}; ready:"
            f" {net.ask(0, 'ready', 500)}"
        )
        return ready != "true" or len(published) == 64


conclude(trial)
