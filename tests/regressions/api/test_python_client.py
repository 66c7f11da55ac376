"""The Python client, and the example that uses it."""

import base64
import io
import multiprocessing
import shutil
import subprocess
import sys
import time

import pytest

from regressions.api.clients import Refused, python_client
from regressions.chains import ONE_PROPOSER
from rig import background, block, require
from rig.builds import REPOSITORY

pytestmark = pytest.mark.nightly


@pytest.mark.bug("C94")
def test_a_stream_does_not_send_a_file_line_by_line(network, trigger):
    net = network(2, "--slot-ms", 1000, "--schedule", 0).up()
    time.sleep(4)
    file = io.BytesIO(b"".join(b"\n\x20" + block(32) for _ in range(470_000)))
    parts = file if trigger else iter(lambda: file.read(8192), b"")
    try:
        python_client(net[0]).stream(net.slot(), parts, dispersed=False)
    except Refused as refusal:
        assert refusal.error != "wrong_time"
        raise


@pytest.mark.bug("W79")
def test_forked_processes_get_no_block_of_another_root(network, trigger):
    client, fork = (
        python_client(network(2, "--told-slots").up()[0]),
        multiprocessing.get_context("fork"),
    )
    client.wait_ready()
    blocks = {client.supply(it): it for it in (block(2000) for _ in range(50))}
    if not trigger:
        client.close()
    roots, answers = list(blocks) * 10, fork.Queue()

    def get(share):
        for root in share:
            answers.put((root, client.get(root)))

    children = [fork.Process(target=get, args=[roots[it::4]], daemon=True) for it in range(4)]
    for child in children:
        child.start()
    try:
        for root, data in (answers.get(timeout=60) for _ in roots):
            assert data == blocks[root]
    finally:
        for child in children:
            child.kill()


@pytest.mark.bug("O19")
def test_a_reader_at_a_silent_node_raises_a_connection_error(network, trigger):
    node = network(2, "--told-slots").up()[1]
    reader = background(lambda: list(python_client(node).read_stream(1, timeout_ms=3000)))
    time.sleep(1)
    node.pause() if trigger else node.kill()
    assert isinstance(reader.exception(60), ConnectionError)


@pytest.mark.bug("O22")
def test_a_reader_takes_a_key_in_base64(network, trigger):
    while True:
        net = network(3, "--told-slots", "--proposers-per-slot", "all")
        if "+" in (in_base64 := base64.b64encode(bytes.fromhex(net[0].key)).decode()):
            break
        shutil.rmtree(net.folder)
    key, client = in_base64 if trigger else net[0].key, python_client(net[1])
    net.up().advance(1)
    client.certificate(net[0].publish(1, b"the block"), slot=1, proposer=key)
    try:
        assert (
            b"".join(list(client.read_stream(1, timeout_ms=3000, proposer=key))[:-1])
            == b"the block"
        )
    except Refused as refusal:
        pytest.fail(str(refusal))


@pytest.mark.bug("W80")
def test_a_reader_beyond_the_memory_limit_is_not_told_that_its_node_died(network, trigger):
    net, size = network(2, *ONE_PROPOSER, "--max-block-bytes", 8_000_000).up(), 8_000_000
    roots = {it: net.advance(it) or net[0].publish(it, block(size)) for it in range(1, 10)}

    def take(answer):
        while answer.read(size // 100):
            time.sleep(0.015)

    for slot in range(1, 9 if trigger else 5):
        connection = net[1].connect(20)
        connection.request("GET", f"/v1/blocks/{roots[slot]}", headers=net[1].authorization)
        background(take, connection.getresponse())
    get = background(python_client(net[1]).get, roots[9])
    command = background(
        subprocess.run, [net.build, "read", "9", "--config", net[1].config], capture_output=True
    )
    reader = background(lambda: list(python_client(net[1]).read_stream(9, timeout_ms=3000)))
    require(len(get.result()) == size and net[1].is_ready(), "the get has failed too")
    command.result()
    assert not isinstance(reader.exception(), ConnectionError)


@pytest.mark.bug("O33")
def test_the_dag_example_runs_after_a_disk_is_replaced(network, trigger):
    net = network(4, "--proposers-per-slot", "all", "--told-slots", "--slot-ms", 100).up()
    example = [
        sys.executable,
        REPOSITORY / "examples/dag_mempool.py",
        net.folder,
        "--batch-bytes",
        "1000",
    ]
    subprocess.run(example, check=True)
    net[1].kill()
    if trigger:
        net[1].disk.wipe_host()
    net[1].start()
    assert subprocess.run(example).returncode == 0
