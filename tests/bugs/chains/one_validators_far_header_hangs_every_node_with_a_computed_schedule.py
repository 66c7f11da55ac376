"""Four embedded validators compute their turns as Tendermint does, one step for each slot. That is
quick for the 10,000 slots ahead that a schedule may be asked. One validator makes a false jump, or
lies, and publishes a block for slot 10^15. Every other node asks its own schedule for that slot, on
its network thread, which never comes back.

In the control that validator jumps and publishes 8,000 slots ahead."""

import time

from chains import Embedded, conclude


def trial(has_trigger):
    with Embedded() as net:
        nodes, honest, far = range(4), (1, 2, 3), 10**15 if has_trigger else 8000
        for v in nodes:
            net.start(v, "0:-:0,1,2,3:priority")
        net.tell(nodes, "slot", 1)
        assert all(net.ask(v, "ready", 20000) == "true" for v in honest)
        root = net.ask(1, "disperse", 1, 1, 3000)
        assert all(net.ask(v, "get", root, 5000) == "Available" for v in honest)
        net.tell([0], "slot", far)
        print("the publish far ahead:", net.ask(0, "publish", far, 2, 3000))
        time.sleep(4)
        net.kill(0)
        time.sleep(10)
        answers = [net.ask(v, "get", root, 2000) for v in honest]
        print(
            "the furthest slots that the others' schedules were asked:",
            [net.ask(v, "furthest") for v in honest],
        )
        print("their gets of a certified block, 10 s after that validator was killed:", answers)
        return set(answers) == {"Available"}


conclude(trial)
