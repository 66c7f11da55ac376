"""A chain that makes more calls at once than the node has connections for."""

import resource
import socket
import subprocess
import time

import pytest

from regressions.api.clients import go_program, run_go
from regressions.chains import ONE_PROPOSER
from rig import Fault, block, require

pytestmark = pytest.mark.nightly


@pytest.mark.bug("C216")
@pytest.mark.seconds(45)
def test_many_concurrent_supplies_do_not_cut_each_other_off(network, trigger):
    """The manual says to make them concurrently, and the node has room for 4,096."""
    net = network(4, *ONE_PROPOSER, "--slot-ms", 400)
    program = go_program(net, "fmt strconv sync sync/atomic time", """
        ctx, cancel := context.WithTimeout(ctx, 35*time.Second)
        defer cancel()
        count, _ := strconv.Atoi(mode)
        var calls sync.WaitGroup
        var saved atomic.Int32
        for i := range count {
            calls.Add(1)
            go func() {
                defer calls.Done()
                if _, err := node.SupplyIn(ctx, 1, fmt.Append(nil, "block ", i)); err == nil {
                    saved.Add(1)
                }
            }()
        }
        calls.Wait()
        fmt.Println(saved.Load())""")  # fmt: skip
    net.up().advance(1)
    net[0].disk.fail(Fault.SLOW_SYNCS, delay_ms=5)
    go = run_go(program, net[0], 2600 if trigger else 1900, stdout=subprocess.PIPE, text=True)
    assert int(go.communicate()[0]) >= 1900


@pytest.mark.bug("C216")
def test_idle_connections_make_way_before_a_stream_that_is_being_written(network, trigger):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    net = network(4, *ONE_PROPOSER).up()
    net.advance(1)
    node = net[0]
    stream = node.open_stream(1).write(block(1000))
    time.sleep(0.5)
    request = f"GET /healthz HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {node.token}\r\n\r\n"
    for _ in range(2100 if trigger else 2000):
        idle = net.sandbox.enter_context(socket.create_connection(("127.0.0.1", node.port)))
        idle.sendall(request.encode())
        require(idle.recv(1000).startswith(b"HTTP/1.1 200"))
        stream.write(b"a transaction")
    assert stream.finish()
