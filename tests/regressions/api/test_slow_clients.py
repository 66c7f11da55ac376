"""Clients that read slowly, write on, or share a capped link to a sentry."""

import contextlib
import http.client
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.api.clients import Refused, go_program, python_client, run_go, swell_client
from regressions.chains import ONE_PROPOSER, paced
from regressions.steps import in_a_loop
from rig import background, block, happens, require, until
from rig.sandbox import run

pytestmark = [pytest.mark.nightly, pytest.mark.seconds(60)]
TLS_PORT = 7443
TLS_API = f"https://127.0.0.1:{TLS_PORT}"


def serve_tls(node):
    """With the certificate of docs/operating.md, which it returns."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=swell"
    files = ("-keyout", node.home / "tls.key", "-out", node.home / "tls.crt")
    run(*new.split(), "-addext", "subjectAltName=IP:127.0.0.1", *files)
    node.configure(api_tls=f"127.0.0.1:{TLS_PORT}", tls_cert_file="tls.crt", tls_key_file="tls.key")
    return node.home / "tls.crt"


def over_a_capped_link(node, mbps, patience_s):
    """Caps each direction of the TLS port alone, and returns a client that uses it."""
    rules = ["qdisc add dev lo root handle 1: htb"]
    for number, side in enumerate(("sport", "dport"), 1):
        rate = f"rate {mbps}mbit burst 256k quantum 60000"
        match = f"u32 match ip {side} {TLS_PORT} 0xffff"
        rules.append(f"class add dev lo parent 1: classid 1:{number} htb {rate}")
        rules.append(f"filter add dev lo parent 1: protocol ip {match} flowid 1:{number}")
    run("tc", "-batch", "-", stdin="\n".join(rules))
    options = {"ca_file": node.home / "tls.crt", "patience_s": patience_s}
    return swell_client.Swell(TLS_API, node.home / "token", **options)


def keep_trying(call, items, at_once, seconds, pause):
    """What each call gives, or None if it has not succeeded in time."""
    end = time.monotonic() + seconds

    def result(item):
        while time.monotonic() < end:
            with contextlib.suppress(Exception):
                answer = call(item)
                return answer if time.monotonic() < end else None
            time.sleep(pause)

    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(result, items))


@pytest.mark.bug("C38")
@pytest.mark.parametrize("call", ["supply", "get"])
def test_forty_large_calls_at_once_do_not_cut_each_other_off(network, trigger, call):
    """The link carries them in 26 s."""
    net, blocks, roots = network(2, *ONE_PROPOSER), [block(16_000_000) for _ in range(40)], []
    serve_tls(net[0])
    net.up().advance(1)
    for slot, data in enumerate(blocks if call == "get" else (), 1):
        net.advance(slot)
        roots.append(net[0].publish(slot, data, timeout_ms=30_000))
    client, limits = over_a_capped_link(net[0], 200, 5), (40 if trigger else 12, 80, 0.1)
    if call == "supply":
        assert all(keep_trying(client.supply, blocks, *limits))
    else:
        got = keep_trying(lambda it: hash(client.get(it, 12_000)), roots, *limits)
        assert got == list(map(hash, blocks))


@pytest.mark.bug("O36")
@pytest.mark.parametrize("most", [1.5, pytest.param(1.2, marks=pytest.mark.open)])
def test_steady_gets_of_twice_the_memory_for_answers_do_not_cut_each_other_off(
    network, trigger, most
):
    """The link carries at most so many times the blocks' bytes."""
    net = network(1, "--told-slots", "--max-block-bytes", 400_000)
    serve_tls(net[0])
    net.up()
    roots = [net.advance(it) or net[0].publish(it, block(400_000), None) for it in range(1, 161)]
    client = over_a_capped_link(net[0], 16, 60)
    got = keep_trying(lambda it: len(client.get(it, 60_000)), roots, 160 if trigger else 40, 200, 1)
    assert got == [400_000] * 160
    lines = run(*"tc -s class show dev lo".split()).splitlines()
    assert sum(int(it.split()[1]) for it in lines if "Sent" in it) < most * 160 * 400_000


@pytest.mark.bug("O16")
def test_a_steady_reader_over_tls_is_not_closed(network, trigger):
    net, data = network(2, *ONE_PROPOSER), block(16_000_000)
    trust = ssl.create_default_context(cafile=serve_tls(net[0]))
    net.up().advance(1)
    root = net[0].publish(1, data)
    secure = http.client.HTTPSConnection("127.0.0.1", TLS_PORT, timeout=30, context=trust)
    connection = secure if trigger else net[0].connect(30)
    connection.request("GET", f"/v1/blocks/{root}", headers=net[0].authorization)
    answer, got = connection.getresponse(), b""
    require(answer.status == 200)
    with contextlib.suppress(OSError, http.client.HTTPException):
        for _ in range(300):
            got += answer.read(8000)
            time.sleep(0.1)
        got += answer.read()
    assert len(got) == len(data) and got == data


@pytest.mark.bug("W29")
def test_a_slow_reader_of_events_loses_none_in_silence(network, trigger):
    net = network(2, *ONE_PROPOSER, "--slot-ms", 20)
    program = go_program(net, "fmt time", """
        node.Follow(ctx, func(event swell.Event) {
            fmt.Println(event.Type, event.Slot)
            if _, err := os.Stat(mode); err == nil { time.Sleep(30 * time.Millisecond) }
        })
        fmt.Println("error 0")""")  # fmt: skip
    slow, heard, slots = net.folder / "slow", net.folder / "heard", range(1, 1501)
    if trigger:
        slow.touch()
    with open(heard, "w") as file:
        run_go(program, net.up()[0], slow, stdout=file)
    time.sleep(1)
    for slot in slots:
        net.advance(slot)
        net[0].publish(slot, block(100), wait=None)
        time.sleep(0.02)
    slow.unlink(missing_ok=True)
    time.sleep(5)
    lines = set(require(heard.read_text().splitlines(), "it has heard nothing"))
    is_told = any(it.startswith(("lagged", "error")) for it in lines)
    assert is_told or not [it for it in slots if f"available {it}" not in lines]


@pytest.mark.bug("W60")
def test_a_reader_that_pauses_is_told_of_no_more_events_than_it_has_lost(network, trigger):
    net, got = network(2, *ONE_PROPOSER), []
    net[1].flags = ["--api-socket", net.folder / "api"]
    events = swell_client.Swell(f"unix:{net.up().folder}/api", net[1].home / "token").follow()

    def read():
        time.sleep(25 * trigger)
        for event in events:
            got.append(event)

    background(read)
    root = [net.advance(it) or net[0].publish(it, block(100)) for it in range(1, 261)][-1]
    until(lambda: any(it.get("root") == root for it in got), 60, "the last event does not come")
    time.sleep(1)
    counts = {int(it["id"].split("-")[1]) for it in got if it["type"] != "lagged"}
    assert sum(it["missed"] for it in got if it["type"] == "lagged") <= max(counts) - len(counts)


@pytest.mark.bug("C54")
def test_gets_with_the_read_only_token_keep_no_block_for_ever(network, trigger):
    net, alive, slot = network(3, *paced(100, 100)), {}, 0
    for node in net:
        node.flags = ["--read-token-file", node.home / "read-token"]
    reader = swell_client.Swell(net.up()[1].address, net[1].home / "read-token", patience_s=0)
    with pytest.raises(Refused) as refusal:
        reader.supply(b"a block")
    require(refusal.value.error == "read_only", "this is not the read-only token")

    def get(root):
        try:
            reader.fetch(root, 2000, slot=slot if trigger else alive[root], part=range(1))
        except Refused:
            del alive[root]

    pool = net.sandbox.enter_context(ThreadPoolExecutor(32))
    in_a_loop(net, lambda: list(pool.map(get, list(alive))), 1.5)
    for slot in range(1, 601):
        end = time.monotonic() + 0.1
        net.advance(slot)
        alive[python_client(net[0]).publish(slot, block(100_000))["root"]] = slot
        time.sleep(max(0, end - time.monotonic()))
    # 117 slots, and four times the retention more for supplied or fetched blocks.
    assert net[1].status()["store"]["custody_blocks"] <= 117 + 4 * 100


def start_streaming(node, *flags):
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    return node.sandbox.spawn(
        node.build, "publish", "--stream", *flags, "--config", node.config, **pipes
    )


@pytest.mark.bug("W58")
def test_a_publish_after_a_broken_stream_waits_for_the_next_turn(network, trigger):
    net = network(3, "--schedule", 0).up()
    net.wait_for_slot(net.slot() + 1, 0.1)
    with start_streaming(net[0]) as stream:
        stream.stdin.write(block(1000))
        time.sleep(1)
        if trigger:
            stream.kill()
            stream.wait()
        stream.communicate()
    time.sleep(0.5)
    (file := net.folder / "block").write_bytes(block(1000))
    assert (done := net[0].swell("publish", file, seconds=40)).returncode == 0, done.stdout


@pytest.mark.bug("W59")
def test_a_refused_stream_whose_builder_writes_on_is_not_blamed_on_a_dead_node(network, trigger):
    net = network(3, *ONE_PROPOSER).up()

    def parts(slot):
        for number in range(2 + 2 * (13 if trigger else 3)):
            yield b"a transaction" * 100
            time.sleep(0.5)
            if number == 1:
                net.advance(slot + 4)

    net.advance(1)
    stream = start_streaming(net[0], "--slot", 1)
    with contextlib.suppress(BrokenPipeError):
        for part in parts(1):
            stream.stdin.write(part)
    assert b"no validator answers" not in stream.communicate(timeout=40)[1]
    net.advance(10)
    assert isinstance(background(python_client(net[0]).stream, 10, parts(10)).exception(), Refused)


@pytest.mark.bug("C61")
def test_a_read_or_a_get_gives_up_on_a_node_that_is_paused_or_cut_off(network, trigger):
    net = network(3, *ONE_PROPOSER)
    remote = [
        "--api",
        TLS_API,
        "--ca-file",
        serve_tls(net[2]),
        "--token-file",
        net[2].home / "token",
    ]
    net.up().advance(1)
    commands = [
        net.sandbox.spawn(net.build, *words, "--timeout-ms", 3000, *target)
        for target in (["--config", net[1].config], remote)
        for words in (["read", 1], ["get", "1" * 64])
    ]
    time.sleep(1.5)
    require(all(it.poll() is None for it in commands), "a command has ended already")
    if trigger:
        net[1].pause()
        net.links.drop(f"tcp dport {TLS_PORT}", f"tcp sport {TLS_PORT}")
    assert happens(lambda: all(it.poll() is not None for it in commands), 73.5)
