"""The Python client signs the bytes that it was given, or raises."""

import contextlib

import pytest

from regressions.api.clients import python_client
from regressions.chains import ONE_PROPOSER
from rig import block


@pytest.mark.bug("W254")
@pytest.mark.parametrize("call", ["publish", "supply"])
def test_a_file_is_sent_whole_when_a_call_is_repeated(network, trigger, call):
    """The call works with a file, until it meets a connection that a restart has closed."""
    net = network(4, *ONE_PROPOSER).up()
    node, client, path = net[0], python_client(net[0]), net.folder / "block"
    path.write_bytes(data := block(100_000))
    client.wait_ready()
    if trigger:
        node.restart()
    net.advance(1)
    node.wait_ready()
    with open(path, "rb") as file, contextlib.suppress(TypeError):
        root = client.publish(1, file)["root"] if call == "publish" else client.supply(file)
        got = net[1].get(root, 12_000)
        assert (len(got), got == data) == (len(data), True)


@pytest.mark.bug("W254")
def test_a_stream_of_one_bytes_object_is_not_an_empty_block(network, trigger):
    net = network(4, *ONE_PROPOSER).up()
    net.advance(1)
    data = bytes(100_000)
    with contextlib.suppress(TypeError):
        published = python_client(net[0]).stream(1, data if trigger else [data])
        assert published["block_bytes"] == len(data)
