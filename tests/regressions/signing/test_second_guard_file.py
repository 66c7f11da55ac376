"""The record of signed slots outside the data directory, and publishes that must end in time."""

import time

import pytest

from regressions.signing.guarded import signing, standing_by, wait_for_a_slice
from rig import Fault, block, happens


def alone(network):
    """A sole validator, which no peer can remind of anything."""
    return network(1, "--told-slots")[0]


@pytest.mark.second_signature
@pytest.mark.parametrize("loss", ["wiped", "restored"])
@pytest.mark.parametrize("place", ["key", "guard_dir", "state_directory"])
def test_a_lost_data_directory_signs_no_slot_again(network, trigger, loss, place):
    node, data = alone(network), block()
    apart = node.sandbox.folder / "apart"
    if place == "guard_dir":
        node.environment["SWELL_GUARD_DIR"] = str(apart)
    elif place == "state_directory":
        node.environment["STATE_DIRECTORY"] = f"{node.home}:{apart}"
    node.start().advance(1)
    backup = node.wait_ready().disk.back_up()
    root = node.publish(1, data, wait=None)
    node.kill()
    if trigger:
        node.disk.wipe() if place == "key" else node.disk.wipe_host()
        if loss == "restored":
            node.disk.restore(backup)
    node.start().advance(1)
    assert node.wait_ready().offer(1, block()).error == "already_signed"
    assert node.offer(1, data).root == root
    node.advance(2)
    assert node.offer(2, block())


def test_a_node_whose_key_is_read_only_signs_and_doctor_warns(network):
    node = alone(network)
    secrets = node.sandbox.folder / "secrets"
    secrets.mkdir()
    (node.home / "key").rename(secrets / "key")
    node.sandbox.mount("--bind", "-o", "ro", secrets, secrets)
    node.configure(key_file=str(secrets / "key"))
    warning = "no writable place for a second guard file"
    assert warning in node.swell("doctor").stdout
    node.start().advance(1)
    assert node.wait_ready().offer(1, block()) and warning in node.swell("doctor").stdout
    node.configure(guard_dir="guard")
    assert warning not in node.restart().swell("doctor").stdout


@pytest.mark.parametrize("call", ["publish", "open_stream", "finish_stream"])
def test_a_frozen_disk_ends_a_publish_in_time(network, call):
    net = network(4, "--told-slots", schedule=[0]).start()
    net.advance(1)
    node, data = net.wait_ready()[0], block(300_000)
    if call == "finish_stream":
        stream = node.open_stream(1).write(data)
        wait_for_a_slice(net[1], 1)
    with node.disk.frozen():
        if call == "open_stream":
            stream = node.open_stream(1).write(data[:1000])
        replies = [node.offer(1, data, seconds=15) if call == "publish" else stream.finish()]
        replies += [node.offer(2, data, seconds=15) for _ in range(3 * (call == "publish"))]
    for reply in replies:
        assert reply.error == "disk_failed" and "not synced" in reply["message"]
        assert reply.seconds < 10
    net.advance(2)
    assert node.insist(2, data, 10)


def test_a_slot_that_ends_during_a_slow_sync_is_blamed_on_the_disk(network):
    node = network(1, "--slot-ms", 3000).up()[0]
    node.network.wait_for_slot(node.network.slot() + 1, offset=1.5)
    node.disk.fail(Fault.SLOW_SYNCS, file="guard", delay_ms=2000)
    assert node.offer(node.network.slot() - 1, block()).error == "disk_failed"


@pytest.mark.parametrize("has_had_quorum", [False, True])
def test_a_publish_with_no_quorum_says_so(network, has_had_quorum):
    net = network(4, "--slot-ms", 500, schedule=[0])
    if has_had_quorum:
        net.up()
        for peer in net[1:]:
            peer.kill()
        net.wait_for_slot(net.slot() + 50)
    else:
        net[0].start()
        net.wait_for_slot(net.slot() + 10)
    reply = net[0].offer(net.slot(), block())
    assert reply.status == 503 and "quorum" in reply["message"] and reply.seconds < 6


@pytest.mark.parametrize("slots", [("--told-slots",), ("--slot-ms", 14_000)], ids=["told", "clock"])
def test_a_stream_that_outlasts_its_quorum_says_so_at_its_end(network, slots):
    net = network(4, *slots, schedule=[0]).start()
    if not net.genesis:
        net.advance(1)
    net.wait_ready().reach(1)
    stream = net[0].open_stream(1).write(block(300_000))
    wait_for_a_slice(net[1], 1)
    net.links.cut([net[0]])
    # The grants end after 20 s. By the clock, the slot then ends while the node waits for them.
    for _ in range(24):
        time.sleep(1)
        stream.write(block(100_000))
    began = time.monotonic()
    reply = stream.finish()
    assert reply.status == 503 and "quorum" in reply["message"] and time.monotonic() - began < 6


def test_a_spare_with_no_shared_guard_says_that_it_needs_promotion(network):
    net = network(4, "--slot-ms", 500).up()
    spare = standing_by(net.add_spare(net[0]))
    assert happens(lambda: "will not take over" in spare.log(), 5)
    doctor = spare.swell("doctor").stdout
    assert "will not take over" in doctor and "WARN  node     another node is running" in doctor
    assert "swell promote" in spare.swell("status").stdout
    assert [node.metric("swell_spare_needs_promotion") for node in (net[0], spare)] == [0, 1]
    refused = spare.swell("promote")
    assert refused.returncode == 1 and "still active" in refused.stdout
    net[0].kill()
    assert spare.swell("promote").returncode == 0 and not signing(spare)["needs_promotion"]
