"""What a node and the commands make of odd settings, files and limits on a real host."""

import json
import os
import re
import signal
import subprocess
import time

import pytest

from regressions.chains import ONE_PROPOSER, entry
from regressions.steps import told
from rig import background, block, require
from rig.builds import REPOSITORY
from rig.sandbox import run

pytestmark = pytest.mark.nightly
NEW_KEY = "openssl req -x509 -noenc -days 9 -newkey ec -pkeyopt ec_paramgen_curve:"
OWN_FILES = "-subj /CN=swell -keyout tls.key -out tls.crt"


def attempt(*words, **options):
    """Runs a command that may fail."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True, "timeout": 60}
    return subprocess.run(list(map(str, words)), **pipes | options)


def starts_with_tls(node, commands):
    run("sh", "-ec", f"cd {node.home}; {commands}; chmod 600 tls.key")
    node.configure(api_tls="127.0.0.1:7443", tls_cert_file="tls.crt", tls_key_file="tls.key")
    return node.try_start()


def assert_trusted(node, authority):
    done = node.swell(
        "status", "--api", "https://127.0.0.1:7443", "--ca-file", node.home / authority
    )
    assert done.returncode == 0, done.stdout


@pytest.mark.bug("O40")
def test_the_cli_trusts_a_p521_authority_that_signs_with_sha256(network, trigger):
    node = network(1, *told(100))[0]
    commands = f"""{NEW_KEY}P-521 -subj /CN=ca -keyout ca.key -out ca.crt
        {NEW_KEY}P-521 {OWN_FILES} -CA ca.crt -CAkey ca.key {"" if trigger else "-sha512"} \
            -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE
        openssl verify -CAfile ca.crt tls.crt"""
    require(starts_with_tls(node, commands))
    assert_trusted(node.wait_ready(), "ca.crt")


@pytest.mark.bug("O12")
@pytest.mark.parametrize("kind", ["version_1", "P-521"])
def test_any_certificate_in_pem_is_served_if_the_manual_says_so(network, trigger, kind):
    node, commands = network(1)[0], f"{NEW_KEY}{kind if trigger else 'P-256'} {OWN_FILES}"
    if trigger and kind == "version_1":
        commands = "openssl genrsa -out tls.key 2048; openssl req -new -key tls.key -subj /CN=swell"
        commands += " | openssl x509 -req -signkey tls.key -days 30 -out tls.crt"
    if starts_with_tls(node, commands):
        assert_trusted(node, "tls.crt")
    else:
        manual = (REPOSITORY / "docs/operating.md").read_text()
        assert "Any certificate in PEM will do" not in manual, node.log()


@pytest.mark.bug("O15")
@pytest.mark.parametrize(("wrong", "right"), [("warning", "warn"), ("info\r", "info")])
def test_a_misspelt_log_level_hides_no_error(network, trigger, wrong, right):
    node = network(1)[0]
    node.environment["SWELL_LOG"] = wrong if trigger else right
    if node.try_start():
        with open(node.network.roster.path, "a") as roster:
            roster.write("[[epoch")
        node.reload()
        time.sleep(2)
        node.stop()
        assert "ERROR" in node.log()


@pytest.mark.bug("O11")
def test_a_roster_takes_any_stake_that_join_has_written(swell, tmp_path, trigger):
    stake = 10**19 if trigger else 9 * 10**18

    def succeeds(words):
        return attempt(swell, *words.split(), cwd=tmp_path).returncode == 0

    require(succeeds("join --out a --address a.example.org:7400"))
    require(succeeds("roster new old.toml a/entry.toml"))
    if succeeds(f"join --out b --address b.example.org:7400 --stake {stake}"):
        assert succeeds("roster new new.toml a/entry.toml b/entry.toml")
        assert succeeds("roster change old.toml --add b/entry.toml")
        assert all(
            f"stake = {stake}" in (tmp_path / it).read_text() for it in ("old.toml", "new.toml")
        )


@pytest.mark.bug("C31")
def test_a_large_publish_aborts_no_node_that_may_start_no_thread(network, trigger):
    net, user = (
        network(4, "--told-slots", "--slot-ms", 1000, "--schedule", "0,1"),
        50_000 + os.getpid() % 10_000,
    )
    # The limit does not bind root. The capability only lets this user reach the files.
    as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    net[0].prefix = [*as_user, "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    pid = net.up()[0].process.pid
    for slot, size in enumerate((100_000, 100_000, 1_000_000, 100_000), 1):
        if trigger and slot == 3:
            threads = len(os.listdir(f"/proc/{pid}/task"))
            run(*net[0].prefix, "prlimit", "--pid", pid, f"--nproc={threads}:")
        net.advance(slot)
        require(net[0].fetch(net[slot % 2].publish(slot, block(size)), 12_000))
    net.advance(6)
    net[0].offer(6, block(16_000_000), seconds=15)
    time.sleep(1)
    assert net[0].is_running


@pytest.mark.bug("O13")
def test_a_variable_within_a_path_is_not_taken_for_a_folders_name(network, trigger):
    node = network(1, "--slot-ms", 1000)[0]
    node.environment["USER"], homes = "alice", node.network.folder / "home"
    node.configure(data_dir=f"{homes}/alice/data")
    node.start().wait_ready().supply(block(5000))
    node.stop()
    node.configure(data_dir=f"{homes}/{'$USER' if trigger else 'alice'}/data")
    if node.try_start():
        node.wait_ready()
        assert "$USER" not in os.listdir(homes)


@pytest.mark.bug("C63")
def test_no_command_aborts_when_its_output_is_closed_or_full(network, swell, trigger):
    net = network(3, "--slot-ms", 500, "--schedule", 0).up()
    (file := net.folder / "block").write_bytes(block(1000))
    config, (reader, closed) = ("--config", net[0].config), os.pipe()
    net.sandbox.callback(os.close, closed)
    os.close(reader) if trigger else net.sandbox.callback(os.close, reader)
    with open("/dev/full" if trigger else os.devnull, "w") as full:
        runs = [
            attempt(swell, "publish", file, "--certificate", f"{file}.proof", *config, stderr=full),
            attempt(swell, "get", "00" * 32, "--timeout-ms", 100, *config, stderr=full),
            attempt(swell, "doctor", *config, stdout=closed),
            attempt(swell, "roster", "change", net.roster.path, "--in", "1h", stdout=closed),
        ]
    assert not [it for it in runs if it.returncode == -signal.SIGABRT]


def is_on_curve(key):
    p = 2**255 - 19
    y, d = int.from_bytes(bytes.fromhex(key), "little") % 2**255, -121665 * pow(121666, -1, p)
    return pow((y * y - 1) * pow(d * y * y + 1, -1, p), (p - 1) // 2, p) <= 1


@pytest.mark.bug("O14")
def test_bytes_that_are_no_key_are_taken_for_no_follower_or_upstream(network, swell, trigger):
    net = network(1)
    key = run(swell, "join", "--out", net.folder / "first", "--follow", net[0].key).strip()
    require(is_on_curve(key))
    if trigger:
        typos = (key[:at] + it + key[at + 1 :] for at in range(8) for it in "0123456789abcdef")
        key = next(it for it in typos if not is_on_curve(it))
    joined = attempt(
        swell, "join", "--out", net.folder / "second", "--follow", f"{key}@rpc.example.org:7400"
    )
    taken = [joined.returncode == 0, net[0].try_start("--followers", key)]
    if not net[0].is_running:
        net[0].start()
    taken.append(bool(net[0].set_followers(followers=[key], other_followers=0)))
    assert taken == [not trigger] * 3


@pytest.mark.bug("C62")
@pytest.mark.parametrize("secret", ["key", "token"])
def test_a_secret_from_a_named_pipe_hangs_no_start_or_reload(network, trigger, secret):
    node = network(1)[0]
    path = node.network.folder / "secret"
    os.mkfifo(path, 0o600) if trigger else path.touch(0o600)
    background(path.write_text, (node.home / secret).read_text())
    node.spawn(f"--{secret}-file", path)
    time.sleep(3)
    if node.process.poll() != 1:
        assert node.call("/healthz", seconds=15)
        node.reload()
        time.sleep(1)
        assert node.call("/healthz", seconds=15)


@pytest.mark.bug("O3")
def test_the_doctors_disk_space_counts_every_proposer_of_a_slot(network, trigger):
    turns = ("--proposers-per-slot", "all") if trigger else ("--schedule", 0)
    net = network(6, *told(100, 1000), "--max-block-bytes", 100_000, *turns).up()
    checks = json.loads(attempt(net.build, "doctor", "--json", "--config", net[0].config).stdout)
    said = next(it["found"] for it in checks if it["check"] == "disk" and "need" in it["found"])
    number, unit = re.search(r"(?:about|may need) ([\d.]+) ([kMG])B", said).groups()
    for slot in range(1, 41):
        net.advance(slot)
        for node in net if trigger else net[:1]:
            node.publish(slot, block(100_000), wait=None)
        time.sleep(1)
    used = sum(it.stat().st_size for it in net[0].disk.path.iterdir())
    assert used <= float(number) * 1000 ** (1 + "kMG".index(unit))


@pytest.mark.bug("C43")
def test_roster_change_adds_an_epoch_after_a_last_slot_though_no_stake_changes(network, trigger):
    net = network(4)
    files = [entry(it) for it in net]
    for node, path in zip(net, files, strict=True):
        path.write_text(f'{path.read_text()}consensus = "v{node.number}"\n')

    def stakes(*powers):
        listed = [
            {"name": f"v{it}", "pub_key": {"value": f"key{it}"}, "power": str(power)}
            for it, power in enumerate(powers)
        ]
        (net.folder / "stakes.json").write_text(json.dumps({"validators": listed}))
        return "--stakes", net.folder / "stakes.json"

    net.roster.path.unlink()
    run(
        net.build,
        "roster",
        "new",
        net.roster.path,
        *files,
        *stakes(5, 5, 5, 5),
        *ONE_PROPOSER,
        "--last-slot",
        9,
    )
    net.up().advance(5)
    change = [word for it in files for word in ("--add", it)] + ["--last-slot", 19]
    if attempt(
        net.build,
        "roster",
        "change",
        net.roster.path,
        *change,
        *stakes(5, 5, 5, 5 if trigger else 6),
    ).returncode:
        require(trigger, "the command refuses a change of stake")
        return
    for node in net:
        node.reload()
    time.sleep(3)
    net.advance(10)
    assert net[0].offer(10, b"block", wait="dispersed")
