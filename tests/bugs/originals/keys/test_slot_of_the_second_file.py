"""An emptied data directory inherits marks by its second guard file, and must not pass them on
without that file's slots."""

import time

import pytest

from regressions.signing.test_far_slots_in_releases import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin, copy_to_new_host
from rig import block, require

pytestmark = pytest.mark.second_signature


@pytest.mark.parametrize("then", ["the directory moves", "the second file is lost"])
def test_a_slot_that_only_the_second_file_has_stays_refused(network, trigger, then):
    """After its crash, validator 0 starts on an empty data directory. The control keeps the old."""
    net = begin(network(4, *TOLD), slot=4)
    node = net[0]
    net.advance(5)
    sign_alone_and_crash(net, 5)
    if trigger:
        node.disk.wipe()
    node.start().advance(5)
    node.wait_ready()
    time.sleep(2)
    require(node.stop() == 0, "the node does not stop cleanly")
    if then == "the directory moves":
        node = copy_to_new_host(node)
    else:
        node.disk.wipe_beside_key()
    node.start().advance(5)
    time.sleep(1)
    reply = node.insist(5, block(), 8)
    print(reply)
    assert not reply
