"""A reader of events gets a verdict for each certified block, or `lagged`."""

import time

import pytest

from rig import require

from .test_feed_holes import Run


@pytest.mark.wrong_answer
@pytest.mark.parametrize("fault", ["cut", "pause", "upstream dies", "freeze"])
def test_blocks_that_expire_unheard_raise_lagged(network, trigger, fault):
    net = network(4, "--slot-ms", 100, "--retained-slots", 100 if trigger else 600, schedule=[0, 1])
    follower = net.add_follower([net[3]])
    net.up(nodes=net.nodes)
    watched = [follower] if fault == "upstream dies" else [net[3], follower]
    events = {it: it.events() for it in watched}
    run = Run(net, [], [net[0], net[1]])
    time.sleep(3)
    seconds = 16 if trigger else 5
    if fault == "upstream dies":
        net[3].kill()
        time.sleep(seconds)
        net[3].start()
    else:
        with {
            "cut": lambda: net.links.cut([net[3]]),
            "pause": net[3].paused,
            "freeze": net[3].disk.frozen,
        }[fault]():
            time.sleep(seconds)
    net.wait_ready(net.nodes)
    before = net.slot()
    time.sleep(12)
    unsaid = {}
    for node, said in events.items():
        judged = {it["slot"] for it in said.of_type("available")}
        require(max(judged) > before, "the events have not gone on")
        lacked = [it for it in sorted(run.certified) if it < before and it not in judged]
        named = {it.get("slot") for it in said}
        print(
            node,
            len(lacked),
            "without a verdict:",
            lacked[:1],
            lacked[-1:],
            "with no event:",
            len(set(lacked) - named),
            "lagged:",
            len(said.of_type("lagged")),
        )
        if lacked and not said.of_type("lagged"):
            unsaid[node] = len(lacked)
    assert not unsaid
