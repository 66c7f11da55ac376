"""Validators as processes on loopback, and a client of their API that copies no block twice."""

import json
import os
import re
import socket
import subprocess
import time
from collections import Counter
from itertools import cycle
from pathlib import Path
from typing import Any

FIRST_API_PORT = 7400
# A node closes a connection that has been idle for a few seconds.
MAX_IDLE_S = 2.0


class Api:
    """One kept connection to one validator."""

    def __init__(self, node: int, token: str) -> None:
        self.node = node
        self.token = token
        self.socket: socket.socket | None = None
        self.used_at = 0.0
        self.sent_at = 0.0

    def send(self, method: str, path: str, body: bytes | memoryview = b"") -> socket.socket:
        if self.socket is None or time.perf_counter() - self.used_at > MAX_IDLE_S:
            self.socket = socket.create_connection(("127.0.0.1", FIRST_API_PORT + self.node))
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        kind = "application/json" if isinstance(body, bytes) else "application/octet-stream"
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: {kind}\r\n"
            f"Authorization: Bearer {self.token}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        self.socket.sendall(head.encode())
        self.socket.sendall(body)
        self.sent_at = time.perf_counter()
        return self.socket

    def call(
        self, method: str, path: str, body: bytes | memoryview = b"", into: bytearray | None = None
    ) -> bytearray:
        """The body of the answer. It is read into `into`, if that has the right length."""
        stream = self.send(method, path, body)
        closed = OSError(f"validator {self.node} closed the connection")
        head = b""
        while b"\r\n\r\n" not in head:
            if not (part := stream.recv(4096)):
                raise closed
            head += part
        head, first = head.split(b"\r\n\r\n", 1)
        declared = re.search(rb"(?i)content-length: (\d+)", head)
        length = int(declared[1]) if declared else 0
        answer = into if into is not None and len(into) == length else bytearray(length)
        view, filled = memoryview(answer), len(first)
        view[:filled] = first
        while filled < length:
            if not (count := stream.recv_into(view[filled:], 0, socket.MSG_WAITALL)):
                raise closed
            filled += count
        self.used_at = time.perf_counter()
        if (status := int(head.split()[1])) >= 300:
            raise OSError(f"validator {self.node}, {path}: {status} {bytes(answer[:300])!r}")
        return answer

    def status(self) -> Any:
        return json.loads(self.call("GET", "/v1/status"))


class Cluster:
    """Validators whose slots and proposers are told."""

    def __init__(self, swell: str, folder: Path, count: int) -> None:
        self.swell = swell
        self.folders = [folder / f"validator-{node}" for node in range(count)]
        self.processes: list[subprocess.Popen[bytes]] = []

    def start(self, options: list[str], one_core: bool) -> None:
        environment = {"SWELL_LOG": "error", **os.environ}
        for folder, core in zip(self.folders, cycle(sorted(os.sched_getaffinity(0)))):
            command = [self.swell, "run", "--config", str(folder / "config.toml"), *options]
            pinning = ["taskset", "-c", str(core)] if one_core else []
            self.processes.append(subprocess.Popen(pinning + command, env=environment))

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def api(self, node: int) -> Api:
        return Api(node, (self.folders[node] / "token").read_text().strip())

    def statuses(self) -> list[Any]:
        return [self.api(node).status() for node in range(len(self.folders))]

    def wait_until_ready(self, timeout_s: float) -> None:
        deadline = time.perf_counter() + timeout_s
        while time.perf_counter() < deadline:
            try:
                for node in range(len(self.folders)):
                    self.api(node).call("POST", "/v1/slots/0")
                if all(status["ready"] for status in self.statuses()):
                    return
            except OSError:
                pass
            time.sleep(0.05)
        raise OSError("the validators are not ready")

    def cpu_ms(self) -> Counter[str]:
        """The CPU time of all validators so far, by the name of the thread."""
        total: Counter[str] = Counter()
        for process in self.processes:
            for task in Path(f"/proc/{process.pid}/task").iterdir():
                name = (task / "comm").read_text().strip().removeprefix("swell-")
                nanoseconds = int((task / "schedstat").read_text().split()[0])
                total["http" if task.name == str(process.pid) else name] += nanoseconds // 10**6
        return total

    def most_memory_mb(self) -> int:
        statuses = (Path(f"/proc/{process.pid}/status").read_text() for process in self.processes)
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1000

    def counts(self) -> Counter[str]:
        """The validators' counters and the kernel's, summed, by their dotted names."""
        total: Counter[str] = Counter()

        def add(name: str, value: Any) -> None:
            if isinstance(value, dict):
                for key in value:
                    add(f"{name}.{key}".lstrip("."), value[key])
            else:
                total[name] += value

        for status in self.statuses():
            add("", status["counters"])
            add("custody_bytes", status["store"]["custody_bytes"])
        lines = Path("/proc/net/snmp").read_text().splitlines()
        names, values = (line.split()[1:] for line in lines if line.startswith("Udp:"))
        add("udp", dict(zip(names, map(int, values), strict=True)))
        return total
