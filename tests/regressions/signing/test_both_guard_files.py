"""Whatever asks for a key's past must read the second guard file too, and its faults must show."""

import pytest

from regressions.signing.guarded import signing
from regressions.signing.twins import BY_CLOCK, TOLD, begin, signs_soon
from rig import block, happens, require
from rig.etcd import Etcd


@pytest.mark.bug("S50")
def test_a_clean_move_after_a_wipe_frees_no_slot_of_the_second_file(network, trigger):
    """No second guard file is lost. In the control, the data directory is kept too."""
    net = begin(network(4, *TOLD), slot=5)
    first = net[0]
    net.advance(6)
    with net.links.cut([first]):
        root = first.publish(6, block(), wait=None)
        first.kill()
    if trigger:
        first.disk.wipe()
    first.start().advance(6)
    first.wait_ready().stop()
    second = net.add_spare(first).start()
    second.advance(6)
    again = second.wait_ready().insist(6, block(), 5, wait="dispersed")
    print(again, second.readiness())
    assert not again, f"slot 6 has {root} and {again.root}"


@pytest.mark.bug("W227")
def test_a_wiped_node_streams_no_other_bytes_in_a_slot_that_it_has_signed(network, trigger):
    """The second file is kept. In the control, the data directory is too."""
    net = network(4, "--told-slots", schedule=[0]).start()
    net.advance(1)
    node = net.wait_ready()[0]
    with net.links.cut([node]):
        node.publish(1, block(), wait=None)
        node.kill()
    if trigger:
        node.disk.wipe()
    node.start().advance(1)
    node.wait_ready()
    other, reader = block(300_000), net[1].follow_stream(1, timeout_ms=8000)
    stream = node.open_stream(1).write(other)
    has_slices = happens(lambda: reader.body[:1000] == other[:1000], 5)
    print("the writer:", stream.finish(), "the reader:", len(reader.body), reader.wait().json)
    assert not has_slices


@pytest.mark.bug("S51")
@pytest.mark.parametrize("disk", ["emptied", "restored"])
def test_a_key_that_moves_to_etcd_keeps_the_slots_of_its_second_file(network, trigger, disk):
    net = network(4, "--told-slots", schedule=[0])
    node = net[0]
    net.start().advance(1)
    node.wait_ready().publish(1, block())
    backup = node.disk.back_up()
    net.advance(2)
    node.publish(2, block())
    net.advance(3)
    require(node.wait_ready())
    with net.links.cut([node]):
        root = require(node.insist(3, block(), 5)).root
        node.kill()
    node.disk.wipe() if disk == "emptied" else node.disk.restore(backup)
    require(list(node.home.glob("signed-*")), "there is no second guard file")
    if trigger:
        node.configure(guard=Etcd(net, 1).url)
        said = node.swell("guard", "init")
        print(said.stdout)
        if said.returncode:
            return
    node.start().advance(3)
    node.wait_ready()
    again = node.insist(3, block(), 8)
    print(again)
    assert not again, f"slot 3 has the roots {root} and {again.root}"


@pytest.mark.bug("S51")
def test_init_finds_the_second_file_of_a_node_that_systemd_runs(network, trigger):
    """The unit names the file's folder in a variable, which a command in a shell does not have."""
    net = network(4, "--told-slots", schedule=[0])
    node, folder = net[0], net[0].home / "swell-guard"
    if trigger:
        folder.mkdir()
        node.environment["STATE_DIRECTORY"] = f"{node.disk.path}:{folder}"
    net.start().advance(3)
    node.wait_ready()
    require(node.insist(3, block(), 20))
    node.kill()
    node.disk.wipe()
    require(list(node.home.rglob("signed-*")), "there is no second guard file")
    node.configure(guard=Etcd(net, 1).url)
    said = node.swell("guard", "init", "--floor", 2)
    assert said.returncode == 1 and "has signed slot 3" in said.stdout, said.stdout


@pytest.mark.bug("W228")
@pytest.mark.nightly
def test_a_node_that_cannot_write_its_second_file_is_not_ready(network, trigger):
    """The folder turns read-only under the running node, as a file system does after an error."""
    net = network(4, *BY_CLOCK)
    node, apart = net[0], net.sandbox.folder / "apart"
    apart.mkdir()
    node.configure(guard_dir=str(apart))
    net.up()
    require(signs_soon(node, 10), "validator 0 does not sign")
    if trigger:
        net.sandbox.mount("--bind", "-o", "ro", apart, apart)
    net.wait_for_slot(net.slot() + 1)
    if signs_soon(node, 20):
        return
    health = [node.metric(f"swell_{it}_healthy") for it in ("guard", "store")]
    print(node.offer(net.slot(), block()), signing(node), health, node.log()[-400:])
    print([it for it in node.swell("doctor").stdout.splitlines() if not it.startswith("ok")])
    assert not (node.is_ready() and all(health))


@pytest.mark.bug("O50")
def test_a_node_with_one_guard_file_or_one_disk_says_so(network):
    node = network(1, "--told-slots")[0]
    assert "on the data directory's file system" in node.swell("doctor").stdout
    volume = node.sandbox.folder / "volume"
    volume.mkdir()
    node.sandbox.mount("-t", "tmpfs", "tmpfs", volume)
    node.configure(guard_dir=str(volume))
    assert "file system" not in node.start().swell("doctor").stdout
    assert node.metric("swell_guard_healthy") == 1
    node.configure(guard_dir="/dev/null/nowhere")
    assert node.restart().metric("swell_guard_healthy") == 0
    assert "no writable place" in signing(node)["guard_warning"]


@pytest.mark.bug("S51")
@pytest.mark.parametrize("change", ["guard_dir", "read_only", "new_file"])
def test_a_slot_stays_refused_when_the_second_file_changes(network, change):
    node, apart = network(1, "--told-slots")[0], "apart"
    if change == "read_only":
        node.configure(guard_dir=apart)
    node.start().advance(1)
    root = node.wait_ready().publish(1, data := block(), wait=None)
    node.kill()
    if change == "guard_dir":
        node.configure(guard_dir=apart)
    elif change == "read_only":
        node.sandbox.mount("--bind", "-o", "ro", node.home / apart, node.home / apart)
    else:
        node.disk.wipe_beside_key()
        node.start().kill()
    node.disk.wipe()
    node.start().advance(1)
    assert node.wait_ready().offer(1, block()).error == "already_signed"
    assert node.offer(1, data).root == root
