"""Like tests/random/moves_of_a_key.py, but only the last process is offered the signed slot, since
an offer reserves it. The voters are in that slot too, and the key may move to other addresses."""

import time

import pytest

from regressions.signing.test_far_slots_in_releases import sign_alone_and_crash
from regressions.signing.twins import TOLD, begin, copy_to_new_host
from rig import block
from rig.disks import Fault

FIRST = "wipe,in place,live in place,unread,guard,zeros,both in place,second file"
SECOND = "copy,move,new host,clone,second file,zeros,in place"


@pytest.mark.second_signature
@pytest.mark.parametrize("first", FIRST.split(","))
@pytest.mark.parametrize("second", SECOND.split(","))
def test_no_move_frees_a_signed_slot(network, first, second):
    net = begin(network(4, *TOLD), slot=4)
    node, slot = net[0], 5
    node.stop()
    backup, snapshot = node.disk.back_up(), node.disk.snapshot()
    node.start().advance(4)
    net.wait_ready()
    live = node.disk.back_up()
    net.advance(5)
    sign_alone_and_crash(net, slot)
    for change, is_last in ((first, False), (second, True)):
        if change == "wipe":
            node.disk.wipe()
        elif change == "second file":
            node.disk.wipe_beside_key()
        elif change in ("restore", "in place", "live backup", "live in place"):
            node.disk.restore(live if "live" in change else backup, in_place="place" in change)
        elif change == "both in place":
            node.disk.roll_back(snapshot)
        elif change == "copy":
            node.disk.restore(node.disk.back_up())
        elif change in ("grants", "guard"):
            [it.unlink() for it in node.disk.damage().glob(f"{change}*")]
        elif change == "zeros":
            (node.disk.damage() / "guard").write_bytes(bytes(5 * 4096))
        elif change == "move":
            node = copy_to_new_host(node)
        elif change == "new host":
            node = net.add_spare(node)
        elif change == "clone":
            node = net.add_clone(node)
        elif change == "unread":
            node.disk.fail(Fault.READS, "guard")
        node.start().advance(5)
        time.sleep(0.5)
        node.disk.mend()
        time.sleep(2)
        if not is_last:
            node.stop()
    reply = node.insist(slot, block(), 3)
    print("STEPS", bool(reply), first, second, reply.error)
    assert not reply
