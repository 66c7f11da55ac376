"""A follower goes by an upstream that has itself missed the slots that peers have deleted."""

import time

import pytest

from rig import background

from .test_feed_holes import Run


class Told(Run):
    """Its chain tells the slots, at so many seconds each, to validators and to `told`."""

    pace, told, slot = 0.5, (), 0

    def chain(self, proposers):
        while not self.over.wait(self.pace):
            self.slot += 1
            for node in [*self.net, *self.told]:
                if node.is_running:
                    node.call(f"/v1/slots/{self.slot}", b"")
            background(self.publish, proposers[self.slot % len(proposers)], self.slot)


@pytest.mark.wrong_answer
@pytest.mark.parametrize("also", ["stays", "stops"])
def test_after_a_raised_retention(network, trigger, also):
    net = network(4, "--slot-ms", 100, "--retained-slots", 100, schedule=[0, 1])
    relay = net.add_follower([net[3]])
    leaf = net.add_follower([relay])
    net.up(nodes=net.nodes)
    watched = [net[3], relay, leaf]
    run = Run(net, watched, [net[0], net[1]])
    time.sleep(5)
    print("\nthe upstream stops in slot", net.slot())
    for node in watched if also == "stops" else [net[3]]:
        node.stop()
    time.sleep(22)
    if trigger:
        [node.stop() for node in net.running]
        net.roster.set(retained_slots=1000)
    [node.start() for node in net.nodes if not node.is_running]
    net.wait_ready(net.nodes)
    before = net.slot()
    time.sleep(16)
    assert not any([run.unsaid(it, before) for it in watched])


@pytest.mark.wrong_answer
@pytest.mark.long
@pytest.mark.parametrize("peers", ["run on", "restart"])
def test_on_a_chain_that_outruns_its_slots(network, trigger, peers):
    net = network(4, "--told-slots", schedule=[0, 1])
    told, trusting, stopped = (net.add_follower([net[3]]) for _ in range(3))
    trusting.flags = stopped.flags = ["--trust-upstreams"]
    net.start(nodes=net.nodes)
    watched = [net[3], told, trusting, stopped]
    run = Told(net, watched, [net[0], net[1]])
    run.told = [told]
    net.wait_ready(net.nodes)
    time.sleep(10)
    print("\nthe upstream stops in slot", run.slot)
    net[3].stop()
    stopped.stop()
    time.sleep(640 if trigger else 40)
    for node in net[:3] if peers == "restart" else []:
        node.restart().wait_ready()
    net[3].start()
    stopped.start()
    net.wait_ready(net.nodes, 150)
    before = run.slot
    time.sleep(30)
    for slot in run.unsaid(net[3], before)[-1:]:
        print(slot, [it.get(run.certified[slot], slot=slot)[:20] for it in net], net[3].readiness())
    assert not any([run.unsaid(it, before) for it in watched])
