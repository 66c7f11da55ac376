"""The manual's `swell guard init` after a restore of etcd, whose new id running nodes take up."""

import shutil
import time

import pytest

from regressions.signing.twins import signs_soon, start_spare, wait_standby
from rig import require, until
from rig.etcd import Etcd


@pytest.mark.parametrize("end", ["crash", "stop of all"])
def test_a_takeover_is_prompt_after_a_second_guard_init(network, trigger, end):
    net = network(4, "--slot-ms", 500, "--schedule", 0)
    node, etcd = net[0], Etcd(net, 1).guard(net[0])
    net.up()
    until(lambda: "enrolment" in etcd.entries(node), 30, "the key is not enrolled")
    node.restart().wait_ready()
    spare = start_spare(node)
    if trigger:
        etcd.guard(node)
        shutil.copy(node.home / "key.guard-id", spare.home)
    time.sleep(25)
    if not node.is_ready():
        node, spare = spare, node
    require(signs_soon(node, 5), "the key does not sign")
    print("enrolled:", "enrolment" in etcd.entries(node))
    if end == "crash":
        wait_standby(spare.restart())
        time.sleep(1)
        node.kill()
    else:
        for it in (*net[1:], spare, node):
            it.stop()
        net.start(nodes=[*net[1:], spare])
    began = time.monotonic()
    assert signs_soon(spare, 40)
    assert time.monotonic() - began < 9
