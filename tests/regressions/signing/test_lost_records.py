"""Second signatures after one lost record or a restored etcd."""

import pytest

from regressions.signing.guarded import signing
from regressions.signing.twins import TOLD, begin, start_spare
from rig import block, until
from rig.etcd import Etcd


def guarded(network):
    net = network(4, *TOLD)
    etcd = Etcd(net, count=1).guard(net[0])
    net.start().advance(5)
    net.wait_ready()
    until(lambda: "enrolment" in etcd.entries(net[0]), 30, "the key is not enrolled")
    net[0].publish(5, block())
    return net, etcd


@pytest.mark.bug("S45")
@pytest.mark.parametrize("how", ["new disk", "spare"])
def test_a_restored_etcd_gives_no_slot_twice(network, trigger, how):
    """The first block was signed in a cut. The backup has the key's earlier slot."""
    net, etcd = guarded(network)
    first = net[0]
    second = start_spare(first, 5) if how == "spare" else first
    backup = etcd.back_up()
    net.advance(6)
    with net.links.cut([first]):
        root = first.publish(6, block(), wait=None)
        first.kill()
    if trigger:
        etcd.restore(backup)
    if how == "new disk":
        first.disk.wipe()
        first.start().advance(6)
    again = second.insist(6, block(), 15, wait="dispersed")
    print(again, signing(second))
    assert not again, f"slot 6 has {root} and {again.root}"


@pytest.mark.bug("S45")
def test_a_restored_etcd_gives_no_certified_slot_twice(network, trigger):
    """The spare reaches one peer, which was down during that slot."""
    net, etcd = guarded(network)
    first, spare = net[0], start_spare(net[0], 5)
    backup = etcd.back_up()
    net[3].stop()
    net.advance(6)
    root = first.publish(6, block())
    net.links.partition([spare, net[3]], net[:3])
    first.kill()
    if trigger:
        etcd.restore(backup)
    net[3].start().advance(6)
    again = spare.insist(6, block(), 20)
    print(again, signing(spare))
    assert not again, f"slot 6 has {root} and {again.root}"


@pytest.mark.bug("S46")
@pytest.mark.parametrize("layout", ["one volume", "read-only key"])
def test_one_lost_disk_signs_no_slot_again(network, trigger, layout):
    """In the control, `guard_dir` names a folder on another volume."""
    net = network(4, *TOLD)
    node, apart = net[0], net.sandbox.folder / "apart"
    if layout == "read-only key":
        secrets = net.sandbox.folder / "secrets"
        secrets.mkdir()
        (node.home / "key").rename(secrets / "key")
        net.sandbox.mount("--bind", "-o", "ro", secrets, secrets)
        node.configure(key_file=str(secrets / "key"))
    if not trigger:
        node.configure(guard_dir=str(apart))
    begin(net, slot=5)
    lines = node.call("/metrics").body.decode().splitlines()
    print([it for it in lines if "guard" in it and it[0] != "#"], signing(node))
    print([it for it in node.swell("doctor").stdout.splitlines() if "guard" in it])
    net.advance(6)
    with net.links.cut([node]):
        root = node.publish(6, block(), wait=None)
        node.kill()
    node.disk.wipe_host() if layout == "one volume" else node.disk.wipe()
    node.start().advance(6)
    again = node.insist(6, block(), 10, wait="dispersed")
    assert not again, f"slot 6 has {root} and {again.root}"
