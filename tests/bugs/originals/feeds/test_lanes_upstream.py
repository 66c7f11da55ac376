"""A follower gets the blocks of which its upstream has fetched only its own lane."""

import time

import pytest

from rig import block, happens

from .test_feed_holes import Run


class Large(Run):
    def publish(self, node, slot):
        if reply := node.offer(slot, block(300_000), wait="dispersed"):
            self.certified[slot] = reply.root


@pytest.mark.parametrize("fault", ["restart", "wipe"])
def test_a_follower_of_a_validator_that_was_away(network, trigger, fault):
    """In the control the upstream's own feed is read too."""
    net = network(16, "--slot-ms", 1000, schedule=[0, 1])
    follower = net.add_follower([net[15]])
    net.up("--coding-threads", 1, nodes=net.nodes)
    run = Large(net, [follower] + [net[15]] * (not trigger), [net[0], net[1]])
    time.sleep(4)
    if fault == "wipe":
        follower.stop()
        time.sleep(8)
    net[15].stop()
    net.links.cut([follower])
    if fault == "wipe":
        net[15].disk.wipe()
    time.sleep(12 if fault == "restart" else 1)
    net[15].start().wait_ready()
    net.links.heal()
    follower.is_running or follower.start()
    began, owed = time.monotonic(), set(run.certified)

    def lacked():
        return sorted(owed - {slot for _, slot, _ in run.readers[0].blocks})

    happens(lambda: not lacked(), 60, pause=0.5)
    print(f"\nafter {time.monotonic() - began:.0f} s it lacks {lacked()}", follower.readiness())
    assert not lacked(), [follower.get(run.certified[it], 13_000)[:20] for it in lacked()[:1]]
