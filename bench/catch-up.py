#!/usr/bin/env python3
"""Times one validator of four as it fetches a backlog, on real processes on loopback. It fails if a block does not come.

    bench/catch-up.py SWELL --blocks 48 --bytes 16000000 --down-mbps 100 --at-once 48
    bench/catch-up.py SWELL --blocks 10000 --bytes 200 --history --restart [--moving]

The backlog is of retained blocks that were published while the validator was down. With --history it is of blocks
past retention, which the other chains supply when they are wanted.
"""
import argparse, http.client, json, os, pathlib, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

LATE = 3
# The backlog has failed if no block has come for so long.
PATIENCE_S = 45


class Network:
    def __init__(self, swell, folder, count, port, *flags):
        self.swell, self.port, self.processes = swell, port, {}
        command = [swell, "init", "--validators", count, "--out", folder, "--port", port, "--told-slots", *flags]
        subprocess.run(map(str, command), check=True, capture_output=True)
        self.homes = sorted(pathlib.Path(folder).glob("validator-*"))
        roster = pathlib.Path(folder, "roster.toml")
        roster.write_text(roster.read_text().replace("\nfirst_slot", f"\nschedule = {list(range(min(count, LATE)))}\nfirst_slot"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self.processes):
            self.kill(node)

    def start(self, node, *flags):
        command = [self.swell, "run", "--config", self.homes[node] / "config.toml", *flags]
        self.processes[node] = subprocess.Popen(map(str, command), stderr=subprocess.DEVNULL)
        self.wait_for(node, "/healthz")

    def kill(self, node):
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def wait_for(self, node, path):
        deadline = time.monotonic() + PATIENCE_S
        while self.call(node, path)[0] != 200:
            assert time.monotonic() < deadline, f"{path} fails at validator {node}"
            time.sleep(0.1)

    def open(self, node, path, body=None):
        """It is a POST if it has a body."""
        connection = http.client.HTTPConnection("127.0.0.1", self.port + node)
        token = (self.homes[node] / "token").read_text().strip()
        connection.request("GET" if body is None else "POST", path, body, {"Authorization": f"Bearer {token}"})
        return connection.getresponse()

    def call(self, node, path, body=None):
        try:
            with self.open(node, path, body) as reply:
                return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return None, b""

    def post(self, node, path, body):
        status, answer = self.call(node, path, body)
        assert status == 200, f"{path} gives {status} {answer}"
        return json.loads(answer)

    def tell(self, slot):
        for node in list(self.processes):
            self.call(node, f"/v1/slots/{slot}", b"")


def history(options):
    """Blocks by their roots, which lone validators of other networks work out."""
    blocks = {}
    while len(blocks) < options.blocks:
        with tempfile.TemporaryDirectory() as folder, Network(options.swell, folder, 1, options.port) as lone:
            lone.start(0)
            for _ in range(min(400, options.blocks - len(blocks))):
                block = os.urandom(options.bytes)
                blocks[lone.post(0, "/v1/blocks", block)["root"]] = block
    return blocks


def supply_when_wanted(network, node, blocks):
    try:
        for line in network.open(node, "/v1/events"):
            event = json.loads(line[5:]) if line.startswith(b"data:") else {}
            if event.get("type") == "wanted" and event["root"] in blocks:
                network.call(node, "/v1/blocks", blocks[event["root"]])
    except (OSError, http.client.HTTPException):
        pass


def publish(network, options):
    blocks = {}
    for slot in range(1, options.blocks + 1):
        network.tell(slot)
        block = os.urandom(options.bytes)
        blocks[network.post(slot % LATE, f"/v1/slots/{slot}/block?wait=dispersed", block)["root"]] = block
    return blocks


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def catch_up(network, blocks, slot, options):
    """Gives the seconds after which each block came."""
    flags = ["--max-down-mbps", options.down_mbps] if options.down_mbps else []
    network.start(LATE, *flags)
    began, times, lock = time.monotonic(), [0.0], threading.Lock()

    def go_on():
        while True:
            network.tell(slot + options.moving * int((time.monotonic() - began) / 6))
            time.sleep(0.2)

    def fetch(root):
        while time.monotonic() - began - times[-1] < PATIENCE_S:
            status, answer = network.call(LATE, f"/v1/blocks/{root}?timeout_ms=4000")
            if status == 200:
                assert answer == blocks[root], "other bytes"
                with lock:
                    times.append(time.monotonic() - began)
                    if options.restart and len(times) == len(blocks) // 2:
                        network.kill(LATE)
                        network.start(LATE, *flags)
                return
            time.sleep(0.1)

    in_background(go_on)
    with ThreadPoolExecutor(options.at_once) as pool:
        list(pool.map(fetch, blocks))
    return times[1:]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("swell")
    parser.add_argument("--blocks", type=int, default=48)
    parser.add_argument("--bytes", type=int, default=16_000_000)
    parser.add_argument("--at-once", type=int, default=8, help="how many gets are open at a time")
    parser.add_argument("--down-mbps", type=float, help="the late validator's downlink")
    parser.add_argument("--up-mbps", type=float, help="each holder's uplink")
    parser.add_argument("--history", action="store_true")
    parser.add_argument("--fill", type=int, default=0, help="so many small blocks first use up the holders' room for supplied ones")
    parser.add_argument("--moving", action="store_true", help="a slot begins every 6 s; otherwise the chain waits")
    parser.add_argument("--restart", action="store_true", help="the late validator is killed halfway")
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()

    blocks = history(options) if options.history else {}
    with tempfile.TemporaryDirectory() as folder, Network(options.swell, folder, 4, options.port) as network:
        for node in range(LATE):
            network.start(node)
        for node in range(LATE):
            network.wait_for(node, "/readyz")
        slot = 20_000 if options.history else options.blocks + 5
        blocks = blocks or publish(network, options)
        for node in range(LATE):
            if options.up_mbps:
                network.kill(node)
                network.start(node, "--max-up-mbps", options.up_mbps)
            network.tell(slot)
            for _ in range(options.fill):
                network.call(node, "/v1/blocks", os.urandom(16))
            in_background(supply_when_wanted, network, node, blocks if options.history else {})
        time.sleep(7)  # The proposers' caps end.
        times = catch_up(network, blocks, slot, options)
        counters = json.loads(network.call(LATE, "/v1/status")[1])["counters"]

    megabytes = options.blocks * options.bytes / 1e6
    print(f"{len(times)} of {options.blocks} blocks came in {max(times, default=0):.0f} s", end="")
    print(f", where the downlink needs {8 * megabytes / options.down_mbps:.0f} s" if options.down_mbps else "")
    print(f"they have {megabytes:.0f} MB, and since its last start it was sent {sum(counters['received_bytes'].values()) / 1e6:.0f} MB")
    print(f"it gave up {counters['dropped'].get('transfer', 0)} unfinished fetches")
    return len(times) < options.blocks


if __name__ == "__main__":
    sys.exit(main())
