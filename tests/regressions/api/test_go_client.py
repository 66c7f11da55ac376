"""The Go client signs the block that it was given, keeps its deadlines, and names refusals."""

import os
import subprocess
import time

import pytest

from regressions.answers.asking import ending
from regressions.api.clients import go_program, run_go
from regressions.chains import ONE_PROPOSER
from rig import block, happens, require

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(30)]


def in_slot(net, slot=1):
    net.up().advance(slot)
    return net[0]


@pytest.mark.bug("W103")
def test_a_stream_that_reached_no_node_has_read_nothing(network, trigger):
    net = network(2, *ONE_PROPOSER)
    program = go_program(net, "errors io syscall time", """
        ctx, cancel := context.WithTimeout(ctx, 40*time.Second)
        defer cancel()
        file, _ := os.Open(mode)
        block := io.LimitReader(file, 1_000_000)
        _, err := node.Stream(ctx, 9, block, 10*time.Second)
        if errors.Is(err, syscall.ECONNREFUSED) {
            node.WaitReady(ctx)
            node.AdvanceSlot(ctx, 9)
            _, err = node.Stream(ctx, 9, block, 10*time.Second)
        }
        if err != nil { panic(err) }""")  # fmt: skip
    (file := net.folder / "block").write_bytes(block(100_000))
    node = in_slot(net, 9)
    if trigger:
        node.stop()
    go = run_go(program, node, file)
    if trigger:
        time.sleep(1)
        node.start().advance(9)
    require(go.wait() == 0, "the stream fails")
    read = net[1].read_stream(9, timeout_ms=3000)
    require(read["verdict"] == "available", "the block does not come")
    assert read.body == file.read_bytes()


@pytest.mark.bug("W105")
def test_a_refused_stream_is_not_reported_as_a_broken_connection(network, trigger):
    net = network(2, *ONE_PROPOSER)
    program = go_program(net, "bytes errors", """
        for range 500 {
            var err error
            if mode == "stream" {
                _, err = node.Stream(ctx, 999, bytes.NewReader(make([]byte, 3_000_000)), 0)
            } else {
                _, err = node.Publish(ctx, 999, []byte("a transaction"))
            }
            var refusal *swell.Refusal
            if !errors.As(err, &refusal) || refusal.Word != "wrong_time" { panic(err) }
        }""")  # fmt: skip
    assert run_go(program, in_slot(net), "stream" if trigger else "publish").wait(90) == 0


@pytest.mark.bug("O27")
def test_a_stream_that_is_too_large_leaves_its_slot_free(network, trigger):
    net = network(2, *ONE_PROPOSER, "--max-block-bytes", 1_000_000)
    program = go_program(net, "bytes time", """
        ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
        defer cancel()
        block := make([]byte, 1_000_001)
        if mode == "stream" {
            node.Stream(ctx, 1, bytes.NewReader(block), 0)
        } else {
            node.Publish(ctx, 1, block)
        }
        _, err := node.Stream(ctx, 1, bytes.NewReader(block[:500_000]), 0)
        if err != nil { panic(err) }""")  # fmt: skip
    assert run_go(program, in_slot(net), "stream" if trigger else "publish").wait() == 0


FROM_A_PIPE = """
    block, builder := io.Pipe()
    defer builder.Close()
    gap, _ := time.ParseDuration(mode)
    go func() { for { builder.Write([]byte("a transaction")); time.Sleep(gap) } }()
    ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
    defer cancel()
    node.Stream(ctx, 1, block, 0)"""
FROM_A_REQUEST = """
    chain := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
        ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
        defer cancel()
        node.Stream(ctx, 1, r.Body, 0)
        os.Exit(0)
    }))
    block, builder := io.Pipe()
    go http.Post(chain.URL, "application/octet-stream", block)
    gap, _ := time.ParseDuration(mode)
    for { builder.Write(make([]byte, 20_000)); time.Sleep(gap) }"""


@pytest.mark.parametrize(
    "source",
    [
        pytest.param("pipe", marks=pytest.mark.bug("C66")),
        pytest.param("request", marks=pytest.mark.bug("C90")),
    ],
)
def test_a_stream_from_a_silent_builder_keeps_its_deadline(network, trigger, source):
    net = network(2, *ONE_PROPOSER)
    if source == "pipe":
        program = go_program(net, "io time", FROM_A_PIPE)
    else:
        program = go_program(net, "io net/http net/http/httptest time", FROM_A_REQUEST)
    go = run_go(program, in_slot(net), "1h" if trigger else "100ms")
    read = net[1].read_stream(1, timeout_ms=10_000)
    require(read.body and read["verdict"] == "abandoned", "the stream is not withdrawn")
    if source == "pipe":
        time.sleep(3)
        net[0].kill()
    assert happens(lambda: go.poll() is not None, 40 if source == "pipe" else 20)


@pytest.mark.parametrize(
    ("source", "tries", "seconds"),
    [
        pytest.param("buffer", 500, 120, marks=pytest.mark.bug("W127")),
        pytest.param(
            'io.MultiReader(bytes.NewReader([]byte("head")), buffer)',
            2000,
            240,
            marks=pytest.mark.bug("W146"),
            id="joined",
        ),
    ],
)
def test_a_failed_stream_leaves_its_buffer_alone(network, trigger, source, tries, seconds):
    """Otherwise it cuts the start off the next block that is built there."""
    net = network(4, *ONE_PROPOSER)
    program = go_program(net, "bytes crypto/rand io time", f"""
        block := make([]byte, 8_000_000)
        rand.Read(block)
        for range {tries} {{
            buffer := bytes.NewBuffer(bytes.Clone(block))
            ctx, cancel := context.WithTimeout(ctx, 30*time.Millisecond)
            node.Stream(ctx, 1, io.Reader({source}), 0)
            cancel()
            if mode == "new" {{ buffer = new(bytes.Buffer) }}
            buffer.Reset()
            buffer.Write(block)
            if buffer.Len() != len(block) {{ os.Exit(1) }}
        }}""")  # fmt: skip
    in_slot(net)
    with net[1].paused():
        code = run_go(program, net[1], "same" if trigger else "new").wait(seconds)
    require(code in (0, 1), "the program has crashed")
    assert code == 0


@pytest.mark.bug("W158")
@pytest.mark.seconds(90)
def test_a_cancelled_stream_signs_nothing(network, trigger):
    """The builder cancels, and then closes its pipe. The bug is a race, so it is tried for 80 s."""
    net = network(2, *ONE_PROPOSER)
    program = go_program(net, "fmt io runtime time", """
        runtime.GOMAXPROCS(16) // As on a large host.
        for slot := uint64(0); ; {
            if _, err := fmt.Scan(&slot); err != nil { return }
            ctx, cancel := context.WithCancel(ctx)
            block, builder := io.Pipe()
            returned := make(chan struct{})
            go func() {
                defer builder.Close()
                fmt.Fprint(builder, "the first half of block ", slot)
                time.Sleep(10 * time.Millisecond)
                cancel()
                if mode == "False" { <-returned }
            }()
            _, err := node.Stream(ctx, slot, block, 0)
            close(returned)
            fmt.Println(err)
        }""")  # fmt: skip
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    go, slot, end = run_go(program, net.up()[0], trigger, **pipes), 0, time.monotonic() + 80
    while time.monotonic() < end:
        net.advance(slot := slot + 1)
        print(slot, file=go.stdin, flush=True)
        said = go.stdout.readline()
        assert ending(net[1], slot, 30) != "available", said
        require("context canceled" in said, said)


@pytest.mark.bug("O20")
@pytest.mark.seconds(150)
def test_follow_outlasts_a_silent_node_behind_nginx(network, trigger):
    """It needs nginx on the path, or in $NGINX_PROGRAM."""
    net = network(4, *ONE_PROPOSER)
    program = go_program(net, "", """
        node.Follow(ctx, func(e swell.Event) { if e.Type == "available" { os.Exit(0) } })
        os.Exit(1)""")  # fmt: skip
    node, folder = net.up()[3], net.folder
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {folder}/nginx.pid; error_log /dev/null; events {{}}
        http {{ access_log off; {" ".join(f"{it}_temp_path {folder}/nginx;" for it in kinds)}
            server {{ listen 127.0.0.1:8080;
                location / {{ proxy_pass http://127.0.0.1:{node.port}; }} }} }}""")
    if trigger:
        nginx = os.environ.get("NGINX_PROGRAM", "nginx")
        net.sandbox.spawn(nginx, "-e", "stderr", "-c", folder / "nginx.conf")
    go = run_go(program, node, port=8080 if trigger else None)
    time.sleep(1)
    with node.paused():
        time.sleep(130)
    time.sleep(1)
    node.wait_ready()
    net.advance(1)
    net[0].publish(1, b"the block")
    assert happens(lambda: go.poll() == 0, 15)
