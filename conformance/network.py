"""Real nodes, their clients, and a record of all that passes between them.

Nothing here judges. Each request, answer, event, command and fault becomes one line of
`record.jsonl`; bodies that are not JSON are kept beside it, under their hash. A fault is recorded
before it is done and a recovery after, so the record never calls a node live when it was not.
"""

import asyncio
import contextlib
import ctypes
import http.client
import io
import json
import os
import random
import re
import resource
import shutil
import signal
import socket
import time
import tomllib
from asyncio.subprocess import PIPE, STDOUT
from collections import defaultdict

import aiohttp
from blake3 import blake3

from commitment import Layout
from history import NO_VERDICT
from relay import Relay
from statements import Roster

# How long a crowded machine may take over anything, before the suite gives up on it.
PATIENCE_S = 60
# A client asks for a little longer than the 12 s within which an answer is owed.
KEEP_ASKING_S = 14
PR_SET_PDEATHSIG = 1
LIBC = ctypes.CDLL(None)


def _die_with_parent():
    LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Network:
    """One trial's nodes. `out` takes the record, and `work` their keys and disks."""

    def __init__(self, swell, out, work, seed):
        self.swell, self.out, self.work = swell, out, work
        self.random = random.Random(seed)
        (out / "bodies").mkdir(parents=True)
        self.record = (out / "record.jsonl").open("w")
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=PATIENCE_S)
        )
        self.processes, self.live, self.tasks = {}, set(), []
        self.on_event = lambda node, event: None
        self.advanced_to, self.epochs, self.relay = 0, [], None
        # The last body that was sent, and its hash.
        self.last_sent = b"", None

    def note(self, kind, **fields):
        print(json.dumps({"kind": kind, "t": time.time(), **fields}), file=self.record, flush=True)

    def keep(self, body):
        digest = blake3(body).hexdigest()
        path = self.out / "bodies" / digest
        if not path.exists():
            path.write_bytes(body)
        return digest

    def background(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    async def close(self):
        for task in self.tasks:
            task.cancel()
        ends = await asyncio.gather(*self.tasks, return_exceptions=True)
        for process in self.processes.values():
            if process.returncode is None:
                process.kill()
            await process.wait()
        await self.session.close()
        if self.relay:
            self.relay.close()
        for end in ends:
            if isinstance(end, Exception):
                raise end

    # The network.

    async def spawn(self, *arguments):
        # Python ignores SIGXFSZ. Nodes inherit that, so a limit on file size acts as a full disk.
        return await asyncio.create_subprocess_exec(
            self.swell,
            *map(str, arguments),
            stdout=PIPE,
            stderr=STDOUT,
            preexec_fn=_die_with_parent,
            restore_signals=False,
        )

    async def command(self, *arguments, **claim):
        process = await self.spawn(*arguments)
        output, _ = await asyncio.wait_for(process.communicate(), PATIENCE_S)
        self.note(
            "command",
            arguments=list(map(str, arguments)),
            status=process.returncode,
            output=output.decode(errors="replace")[-1000:],
            **claim,
        )
        return output.decode(errors="replace")

    async def create(
        self,
        count,
        slot_ms=None,
        max_block_bytes=32_000_000,
        stakes=(),
        schedule=None,
        relayed=False,
        flags=(),
        **facts,
    ):
        """Starts uneven validators, and a follower for each list of `upstreams` among the facts.
        Without `slot_ms`, the suite advances the slots itself."""
        await self.command(
            "init",
            "--mbps=500",
            "--validators",
            count,
            "--out",
            self.work,
            "--slot-ms",
            slot_ms or 6000,
            "--max-block-bytes",
            max_block_bytes,
            *flags,
        )
        # An address of its own keeps this network clear of any other on the machine.
        host = "127." + ".".join(str(1 + byte % 254) for byte in os.urandom(3))
        given = iter(stakes)

        def stake(_):
            return f"stake = {next(given) if stakes else self.random.randint(1, 9)}"

        for path in self.work.rglob("*.toml"):
            text = path.read_text().replace("127.0.0.1", host)
            text = re.sub(r"stake = 1\b", stake, text)
            if schedule:
                text = text.replace("\nfirst_slot", f"\nschedule = {schedule}\nfirst_slot")
            text = re.sub(
                r"_mbps = 500.0", lambda _: f"_mbps = {self.random.choice([100, 250, 500])}.0", text
            )
            path.write_text(text if slot_ms else re.sub(r"genesis_unix_ms.*\n", "", text))
        configs = [self.work / f"validator-{i}" / "config.toml" for i in range(count)]
        await self._add_followers(configs, host, facts)
        self.attach(configs, **facts)
        if relayed:
            self.relay = Relay(self.configs, [v["address"] for v in self.roster.validators])
        await self.each(self.start, range(len(configs)))
        await self.each(self.ready, set(range(len(configs))) - set(facts.get("unlisted", ())))

    async def _add_followers(self, configs, host, facts):
        roster = self.work / "roster.toml"
        (epoch,) = tomllib.loads(roster.read_text())["epoch"]
        names, served = [validator["key"] for validator in epoch["validators"]], defaultdict(list)
        for node, upstreams in enumerate(facts.get("upstreams", ()), len(configs)):
            out, address = self.work / f"follower-{node}", f"{host}:{7400 + node}"
            said = await self.command(
                *("join", "--out", out, "--roster", roster, "--listen", address, "--api", address),
                *("--follow", ",".join(names[upstream] for upstream in upstreams)),
            )
            key = re.search(r"\b[0-9a-f]{64}\b", said)[0]
            names.append(f"{key}@{address}")
            configs.append(out / "config.toml")
            for upstream in () if node in facts.get("unlisted", ()) else upstreams:
                served[upstream].append(key)
        for upstream, keys in served.items():
            with configs[upstream].open("a") as config:
                config.write(f"followers = {json.dumps(keys)}\n")

    def attach(self, configs, **facts):
        count = len(configs) - len(facts.get("upstreams", ()))
        self.configs, self.nodes, self.followers = configs, range(count), range(count, len(configs))
        settings = [tomllib.loads(path.read_text()) for path in configs]
        self.apis = [f"http://{setting['api']}" for setting in settings]
        self.tokens = [
            (path.parent / setting["token_file"]).read_text().strip()
            for path, setting in zip(configs, settings)
        ]
        self.roster_path = configs[0].parent / settings[0]["roster"]
        self.file = tomllib.loads(self.roster_path.read_text())
        self.roster = Roster(self.file)
        self.clocked = "genesis_unix_ms" in self.file
        self.note("network", roster=self.file, load=os.getloadavg()[0], **facts)

    @staticmethod
    async def each(action, nodes, *arguments):
        return await asyncio.gather(*(action(node, *arguments) for node in list(nodes)))

    def slot(self):
        if not self.clocked:
            return self.advanced_to
        return int((time.time() * 1000 - self.file["genesis_unix_ms"]) // self.file["slot_ms"])

    async def next_slot(self, step=1):
        """Waits for a slot to begin, or begins it. Returns it and its proposer."""
        slot = self.slot() + step
        if self.clocked:
            begins_ms = self.file["genesis_unix_ms"] + slot * self.file["slot_ms"]
            await asyncio.sleep(begins_ms / 1000 + 0.005 - time.time())
        else:
            self.advanced_to = slot
            self.note("advance", slot=slot)
            await self.each(self.call, self.live, f"/v1/slots/{slot}", b"")
        return slot, self.roster.proposer(slot)

    def add_epoch(self, epoch):
        """Records the chain's next validator set. It is for the trial to tell the nodes."""
        self.note("epoch", epoch=epoch)
        self.epochs.append(epoch)
        self.roster.then(epoch)

    # Faults.

    def set_aside(self, node, how):
        """A node that still runs stops counting as live, and is no longer told the slots."""
        self.note("down", node=node, how=how)
        self.live.discard(node)

    def take_back(self, node):
        self.live.add(node)
        self.note("up", node=node)

    async def start(self, node, told=True):
        process = self.processes[node] = await self.spawn("run", "--config", self.configs[node])
        self.background(self._mind(node, process))
        await self.join(node, told)

    async def join(self, node, told=True):
        """Attaches a node's clients. Unless the clock does it, the node is `told` the slot."""
        await self._until_ok(node, "/healthz")
        following = asyncio.Event()
        self.background(self._follow(node, following))
        await following.wait()
        self.live.add(node)
        if told and not self.clocked:
            await self.call(node, f"/v1/slots/{self.slot()}", b"")
        self.note("up", node=node)

    async def ready(self, node):
        await self._until_ok(node, "/readyz")

    async def _until_ok(self, node, path):
        give_up = time.time() + PATIENCE_S
        while (await self.call(node, path))[0] != 200:
            if time.time() > give_up:
                raise TimeoutError(f"node {node} never answered {path}")
            await asyncio.sleep(0.05)

    async def _mind(self, node, process):
        async for line in process.stdout:
            self.note("log", node=node, line=line.decode(errors="replace").rstrip())
        self.note("exit", node=node, status=await process.wait())

    async def kill(self, node, how=signal.SIGKILL):
        self.set_aside(node, how.name)
        process = self.processes[node]
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(how)
        if how != signal.SIGSTOP:
            await process.wait()

    async def pause(self, node):
        await self.kill(node, signal.SIGSTOP)

    async def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)
        self.take_back(node)

    def disk(self, node):
        return self.configs[node].parent / "data"

    def snapshot(self, node):
        """Copies the disk of a node that is down, for `roll_back`."""
        shutil.copytree(self.disk(node), self.disk(node).with_name("snapshot"))

    def roll_back(self, node):
        self.note("damage", node=node, how="rolled back")
        self.lose_files(node)
        self.disk(node).with_name("snapshot").rename(self.disk(node))

    def wipe(self, node):
        self.note("damage", node=node, how="wiped")
        self.lose_files(node)

    def lose_files(self, node):
        """The second guard file goes too, or it would hide a fault in what peers remember."""
        shutil.rmtree(self.disk(node))
        for path in self.configs[node].parent.glob("signed-*"):
            path.unlink()

    def keep_only_lane(self, node, block):
        """Overwrites, on the disk of a node that is down, the block's own chunks of other lanes."""
        self.note("damage", node=node, how="left with its lane")
        layout = Layout(len(block))
        others = set(range(layout.k)) - self.roster.lane_chunks(node, layout)
        for path in self.disk(node).glob("*.custody"):
            contents = path.read_bytes()
            for index in others:
                chunk = block[index * layout.chunk_bytes :][: layout.chunk_bytes]
                contents = contents.replace(chunk, bytes(len(chunk)))
            path.write_bytes(contents)

    def flip_bits(self, node, pattern="*", flips=8):
        self.note("damage", node=node, how="flipped", files=pattern)
        for path in list(self.disk(node).glob(pattern)):
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                size = file.seek(0, os.SEEK_END)
                for _ in range(flips if size else 0):
                    # Frames start on pages, so aim half of the flips there.
                    at = self.random.randrange(size)
                    at = self.random.choice([at, at - at % 4096 + at % 64])
                    byte = os.pread(file.fileno(), 1, at)[0] ^ 1 << self.random.randrange(8)
                    os.pwrite(file.fileno(), bytes([byte]), at)

    def fill_disk(self, node, full):
        self.note("disk", node=node, full=full)
        self.limit_files(node, 1 if full else resource.RLIM_INFINITY)

    def limit_files(self, node, limit=resource.RLIM_INFINITY):
        """A write that would take a file beyond this length stops there, and then fails."""
        resource.prlimit(
            self.processes[node].pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY)
        )

    # Clients.

    def _authorized(self, node, token=None):
        return {"Authorization": f"Bearer {self.tokens[node] if token is None else token}"}

    async def call(self, node, path, body=None, token=None, parts=None, **claim):
        """One request: a POST if it has a body. Its status is None if no answer came.

        With `parts`, the body is sent in chunks, as that gives them."""
        entry = {"node": node, "path": path, "began": time.time(), "status": None, **claim}
        headers = self._authorized(node, token)
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body).encode(), "application/json"
        if body is not None:
            entry["sent"] = self.keep(body)
            if body:
                self.last_sent = bytes(body), entry["sent"]
        answer = None
        try:
            async with self.session.request(
                "GET" if body is None else "POST",
                self.apis[node] + path,
                data=parts or body,
                headers=headers,
            ) as reply:
                answer, digest = await self._read(reply)
                entry.update(status=reply.status, t=time.time())
                if "Retry-After" in reply.headers:
                    entry["retry_after"] = reply.headers["Retry-After"]
                if reply.content_type == "application/json":
                    answer = entry["json"] = json.loads(answer)
                else:
                    entry["body"] = digest or self.keep(answer)
        except (aiohttp.ClientError, TimeoutError) as error:
            entry["error"] = repr(error)
        self.note("http", **entry)
        return entry["status"], answer

    async def _read(self, reply):
        """A whole body, and its hash if that is known.

        This one process is every node's client. To gather and hash a large block once for each
        would take much of the time that is being measured, so it is compared as it comes.
        """
        (known, digest), at = self.last_sent, 0
        async for piece in reply.content.iter_any():
            if not known.startswith(piece, at):
                return known[:at] + piece + await reply.content.read(), None
            at += len(piece)
        return (known, digest) if at == len(known) else (known[:at], None)

    def send_now(self, node, path, **claim):
        """Makes a GET on a new connection before it returns. Gives the task that records its JSON.

        Hundreds of `call`s at once would all begin, and then queue for this process, which is no
        fault of the node's. This one's time still runs from before its connect.
        """
        address = self.apis[node].removeprefix("http://")
        host, port = address.rsplit(":", 1)
        head = f"Host: {address}\r\nAuthorization: Bearer {self.tokens[node]}\r\n"
        entry = {"node": node, "path": path, "began": time.time(), "status": None, **claim}
        connection = socket.create_connection((host, int(port)), PATIENCE_S)
        connection.sendall(f"GET {path} HTTP/1.1\r\n{head}\r\n".encode())
        return self.background(self._record_answer(connection, entry))

    async def _record_answer(self, connection, entry):
        reader, writer = await asyncio.open_connection(sock=connection)
        try:
            async with asyncio.timeout(PATIENCE_S):
                head = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
                status, headers = int(head.readline().split()[1]), http.client.parse_headers(head)
                body = await reader.readexactly(int(headers["Content-Length"]))
            entry.update(status=status, t=time.time(), json=json.loads(body))
            if "Retry-After" in headers:
                entry["retry_after"] = headers["Retry-After"]
        except (OSError, EOFError) as error:
            entry["error"] = repr(error)
        finally:
            writer.close()
        self.note("http", **entry)

    async def _follow(self, node, following):
        with contextlib.suppress(aiohttp.ClientError):
            try:
                reply = await self.session.get(
                    self.apis[node] + "/v1/events",
                    headers=self._authorized(node),
                    timeout=aiohttp.ClientTimeout(),
                )
            finally:
                following.set()
            async with reply:
                async for line in reply.content:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        event = json.loads(line[5:])
                        self.note("event", node=node, event=event)
                        self.on_event(node, event)

    async def publish(self, slot, block, dispersed=False, timeout_ms=None, **claim):
        """Returns the answer, or None if it was not a success."""
        path = f"/v1/slots/{slot}/block" + ("?wait=dispersed" if dispersed else "")
        path += f"&timeout_ms={timeout_ms}" if timeout_ms else ""
        status, answer = await self.call(self.roster.proposer(slot), path, block, **claim)
        return answer if status == 200 else None

    async def fetch(self, node, root, seconds=KEEP_ASKING_S):
        """Keeps asking a live node for a block, until there is a verdict."""
        give_up = time.time() + seconds
        while node in self.live and time.time() < give_up:
            status, _ = await self.call(node, f"/v1/blocks/{root}?timeout_ms=2000")
            if status not in NO_VERDICT:
                return status
            if status != 404:
                await asyncio.sleep(0.1)
        return None

    async def custody(self, node, root):
        status, answer = await self.call(node, f"/v1/blocks/{root}/custody")
        return answer["chunks"] if status == 200 else []

    async def read_back(self, node, root, count=3):
        chunks = await self.custody(node, root)
        for index in self.random.sample(chunks, min(count, len(chunks))):
            await self.call(node, f"/v1/blocks/{root}/chunks/{index}")

    async def statuses(self):
        await self.each(self.call, self.live, "/v1/status")
