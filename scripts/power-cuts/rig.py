"""Stock `swell run` processes, and a real disk that can lose power.

`Net` starts validators on loopback. Its chain tells the slots, so a hundred slots take no time.

`Disk` is a real file system (ext4, xfs or btrfs) on a loop device. The device's backing file is served
over FUSE by a child process that acts as a drive with a volatile write cache: a write is safe only once
a flush has followed it. Mounts and the network are private to the script, and go with it.

Only Python's standard library is used. $SWELL is the binary.
"""
import ctypes, errno, fcntl, http.client, json, mmap, multiprocessing, os, random, re, select, shutil
import signal, socket, struct, subprocess, sys, tempfile, time, traceback

SWELL = os.path.abspath(os.environ.get("SWELL", "target/release/swell"))
PORT = 24000
LIBC = ctypes.CDLL(None, use_errno=True)
_cleanups = []


class Unsupported(Exception):
    """This machine cannot make such a disk."""


def isolate():
    """Gives this process mounts and a loopback of its own."""
    if os.geteuid() or LIBC.unshare(0x20000 | 0x40000000):
        raise Unsupported("this needs root, and namespaces")
    sh("mount", "--make-rprivate", "/")
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 0x41))  # SIOCSIFFLAGS: up


def main(test):
    """Runs test(folder), which says whether anything was lost. Exits 1 if so, 0 if not or if skipped, and 2 if it broke."""
    folder, code = tempfile.mkdtemp(prefix="swell-"), 2
    try:
        isolate()
        code = int(bool(test(folder)))
        print("FAILED" if code else "ok")
    except Unsupported as reason:
        code = 0
        print(f"skipped: {reason}")
    except BaseException:
        traceback.print_exc()
    finally:
        clean_up()
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)


def clean_up():
    while _cleanups:
        try:
            _cleanups.pop()()
        except Exception:
            traceback.print_exc()


def sh(*words, env=None):
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, env={**os.environ, **(env or {})})
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
    return done.stdout.strip()


def wait_for(condition, seconds=20, pause=0.02):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(pause)
    return value


class Net:
    """Slot s belongs to validator schedule[s % len(schedule)]."""

    def __init__(self, folder, n, schedule=(0,), flags=("--told-slots",)):
        self.dir, self.n, self.processes = tempfile.mkdtemp(dir=folder), n, {}
        sh(SWELL, "init", "--validators", n, "--out", self.dir, "--port", PORT, *flags)
        self.roster = f"{self.dir}/roster.toml"
        text = open(self.roster).read()
        if schedule:
            text = re.sub(r'(seed = "\w+")', rf"\1\nschedule = {list(schedule)}", text)
        open(self.roster, "w").write(text)
        self.schedule, self.keys = list(schedule), re.findall(r'key = "(\w+)"', text)
        homes = [name for name in os.listdir(self.dir) if name.startswith("validator")]
        self.home = [f"{self.dir}/{name}" for name in sorted(homes, key=lambda h: int(h.split("-")[1]))]
        self.data = [f"{home}/data" for home in self.home]
        self.tokens = [open(f"{home}/token").read().strip() for home in self.home]
        _cleanups.append(self.close)

    def start(self, v, before=(), env=None, must=True):
        """Says whether the node came up."""
        # The second guard file is not on the drive, so it would hide a guard that a cut has lost.
        subprocess.run("rm -f signed-*", shell=True, cwd=self.home[v], check=True)
        words = [*before, SWELL, "run", "--config", f"{self.home[v]}/config.toml", "--data-dir", self.data[v]]
        with open(f"{self.home[v]}/log", "a") as log:
            process = subprocess.Popen(words, stderr=log, env={**os.environ, **(env or {})}, start_new_session=True)
        self.processes[v] = process
        wait_for(lambda: process.poll() is not None or self.call(v, "GET", "/healthz")[0] == 200, 60)
        if must and process.poll() is not None:
            raise RuntimeError(f"validator {v} did not start: {self.log(v)[-600:]}")
        return process.poll() is None

    def ready(self, nodes=None):
        for v in nodes or list(self.processes):
            assert wait_for(lambda: self.call(v, "GET", "/readyz")[0] == 200, 40), f"{v} is not ready"

    def signal(self, v, number):
        try:
            os.killpg(self.processes[v].pid, number)
        except ProcessLookupError:
            pass

    def kill(self, v):
        if v in self.processes:
            self.signal(v, 9)
            self.processes.pop(v).wait()
            wait_for(lambda: self.call(v, "GET", "/healthz", timeout=1)[0] == 0)

    def close(self):
        for v in list(self.processes):
            self.kill(v)

    def log(self, v):
        return open(f"{self.home[v]}/log").read()

    def call(self, v, method, path, body=None, timeout=30, connection=None):
        headers = {"Authorization": "Bearer " + self.tokens[v]}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        link = connection or self.connect(v, timeout)
        try:
            link.request(method, path, body, headers)
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, repr(error).encode()
        finally:
            if not connection:
                link.close()

    def connect(self, v, timeout=30):
        return http.client.HTTPConnection("127.0.0.1", PORT + v, timeout=timeout)

    def json(self, v, path):
        status, body = self.call(v, "GET", path)
        return json.loads(body) if status == 200 else None

    def advance(self, slot, nodes=None):
        for v in nodes or list(self.processes):
            self.call(v, "POST", f"/v1/slots/{slot}")

    def custody(self, v, root):
        return (self.json(v, f"/v1/blocks/{root}/custody") or {}).get("chunks", [])

    def get(self, v, root, timeout_ms=2000):
        """The block's bytes, or else the status and the error's name."""
        status, body = self.call(v, "GET", f"/v1/blocks/{root}?timeout_ms={timeout_ms}")
        return body if status == 200 else f"{status} {problem(body)}"

    def unserved(self, v, root, indexes):
        """Those of these chunks that the node does not give."""
        link = self.connect(v)
        path = f"/v1/blocks/{root}/chunks/"
        return [i for i in indexes if self.call(v, "GET", f"{path}{i}", connection=link)[0] != 200]

    def epoch(self, first_slot, seed=None, members=None):
        listed = [{"key": self.keys[v], "address": f"127.0.0.1:{PORT + v}", "stake": 1} for v in members or range(self.n)]
        return {"first_slot": first_slot, "seed": seed or f"{first_slot:064x}", "schedule": self.schedule, "validators": listed}


def problem(body):
    try:
        return next(iter(json.loads(body).values()))
    except ValueError:
        return body[:80]


class Disk:
    """A mounted file system at self.path, on a drive that does as it is told."""

    def __init__(self, folder, fs="ext4", megabytes=512, options="defaults", flush_ms=0):
        self.fs, self.options, self.device, self.is_mounted = fs, options, None, False
        self.fuse, self.path = tempfile.mkdtemp(dir=folder), tempfile.mkdtemp(dir=folder)
        if not all(map(shutil.which, ["losetup", f"mkfs.{fs}"])):
            raise Unsupported(f"this needs losetup and mkfs.{fs}")
        try:
            fd = os.open("/dev/fuse", os.O_RDWR)
        except OSError as error:
            raise Unsupported(error)
        flags = f"fd={fd},rootmode=40000,user_id=0,group_id=0".encode()
        if LIBC.mount(b"drive", self.fuse.encode(), b"fuse", 0, flags):
            raise Unsupported("cannot mount FUSE")
        self.pipe, theirs = multiprocessing.Pipe()
        drive = Drive(fd, theirs, megabytes << 20, flush_ms)
        self.server = multiprocessing.get_context("fork").Process(target=drive.serve, daemon=True)
        self.server.start()
        os.close(fd)
        _cleanups.append(self.close)
        flags = ["-F", "-b", "4096", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0"] if fs == "ext4" else ["-f", "-K"]
        try:
            self.attach()
            sh(f"mkfs.{fs}", "-q", *flags, self.device)
            self.tell("settle")
            self.mount()
        except RuntimeError as error:
            raise Unsupported(error)

    def tell(self, *order):
        """Calls that method of Drive."""
        self.pipe.send(order)
        return self.pipe.recv()

    def attach(self):
        self.device = sh("losetup", "--find", "--show", f"{self.fuse}/drive")

    def mount(self):
        sh("mount", "-t", self.fs, "-o", self.options, self.device, self.path)
        self.is_mounted = True

    def unmount(self):
        if self.is_mounted:
            wait_for(lambda: LIBC.umount(self.path.encode()) == 0)
            self.is_mounted = False

    def detach(self):
        self.unmount()
        if self.device:
            sh("losetup", "--detach", self.device)
            self.device = None

    def lose_power(self, kill, survivors="none"):
        """Cuts the power, calls kill() for the node, and boots again. Gives the number of unflushed writes."""
        self.tell("cut")
        self.tell("die")
        kill()
        self.detach()
        unflushed = self.tell("power_on", survivors)
        self.attach()
        self.mount()
        return unflushed

    def close(self):
        self.tell("die")
        self.detach()
        if not wait_for(lambda: LIBC.umount(self.fuse.encode()) == 0, 5):
            LIBC.umount2(self.fuse.encode(), 2)
        self.server.kill()
        self.server.join()


class Drive:
    """One file, served with the kernel's FUSE protocol."""

    def __init__(self, fd, pipe, size, flush_ms):
        self.fd, self.pipe, self.size, self.flush_ms = fd, pipe, size, flush_ms
        self.unflushed, self.held = [], []
        self.state, self.countdown = "on", None

    # Orders.
    def settle(self):
        self.unflushed.clear()

    def cut(self):
        """No request is answered from now on."""
        self.state = "cut" if self.state == "on" else self.state

    def cut_after(self, requests):
        """The power goes during that write or flush, counting from now."""
        self.countdown = requests

    def is_cut(self):
        return self.state != "on"

    def resume(self):
        """It was only a pause."""
        self.state, self.countdown = "on", None
        while self.held:
            self.answer(self.held.pop(0))

    def die(self):
        """Every request fails, so that the kernel lets go of the file system."""
        self.state = "dead"
        while self.held:
            self.answer(self.held.pop())

    def power_on(self, survivors):
        """Of what was not flushed there survive "none", "all", random "writes" or random "sectors"."""
        for offset, old, _ in reversed(self.unflushed):
            self.image[offset:offset + len(old)] = old
        share = {"none": 0, "all": 1}.get(survivors, random.choice([0.1, 0.5, 0.9, 0.995]))
        for offset, _, new in self.unflushed:
            step = 512 if survivors == "sectors" else len(new)
            for at in range(0, len(new), step):
                if random.random() < share:
                    self.image[offset + at:offset + at + step] = new[at:at + step]
        count, self.unflushed = len(self.unflushed), []
        self.state, self.countdown = "on", None
        return count

    # Requests.
    def reply(self, unique, body=b"", error=0):
        try:
            os.writev(self.fd, [struct.pack("<IiQ", 16 + len(body), -error, unique), body])
        except FileNotFoundError:
            pass

    def attributes(self, node):
        size, mode = (0, 0o40700) if node == 1 else (self.size, 0o100600)
        return struct.pack("<6Q10I", node, size, size // 512, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def serve(self):
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        self.image, parent = mmap.mmap(-1, self.size), os.getppid()
        while os.getppid() == parent:
            ready = select.select([self.fd, self.pipe], [], [], 1)[0]
            if self.pipe in ready:
                name, *arguments = self.pipe.recv()
                self.pipe.send(getattr(self, name)(*arguments))
            elif ready:
                try:
                    self.answer(os.read(self.fd, (1 << 20) + 4096))
                except OSError as error:
                    if error.errno == errno.ENODEV:
                        return

    def answer(self, request):
        _, code, unique, node = struct.unpack_from("<IIQQ", request)
        if code in (15, 16, 20):
            self.transfer(code, unique, request)
        elif code == 26:  # INIT, with large writes
            self.reply(unique, struct.pack("<4I2H2I2H8I", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8))
        elif code == 1 and request[40:] == b"drive\0":  # LOOKUP
            self.reply(unique, struct.pack("<4Q2I", 2, 0, 1000, 1000, 0, 0) + self.attributes(2))
        elif code in (3, 4):  # GETATTR, SETATTR
            self.reply(unique, struct.pack("<Q2I", 1000, 0, 0) + self.attributes(node))
        elif code == 14:  # OPEN, with no cache
            self.reply(unique, struct.pack("<Q2I", 0, 1, 0))
        elif code == 17:  # STATFS
            self.reply(unique, struct.pack("<5Q10I", 0, 0, 0, 0, 0, 4096, 255, 4096, *[0] * 7))
        elif code in (18, 25):  # RELEASE, FLUSH
            self.reply(unique)
        elif code not in (2, 36, 42):
            self.reply(unique, error=errno.ENOENT if code == 1 else errno.ENOSYS)

    def transfer(self, code, unique, request):
        if self.state == "dead":
            return self.reply(unique, error=errno.EIO)
        if self.state == "cut":
            return self.held.append(request)
        if code != 15 and self.countdown is not None:
            self.countdown -= 1
            self.state = "cut" if self.countdown <= 0 else "on"
        body = b""
        if code == 20:  # FSYNC, which is the device's cache flush
            if self.state == "on":
                time.sleep(self.flush_ms * random.random() / 500)
                self.unflushed.clear()
        else:
            _, offset, size = struct.unpack_from("<QQI", request, 40)
            if code == 15:  # READ
                return self.reply(unique, self.image[offset:offset + size])
            data = request[80:80 + size]
            self.unflushed.append((offset, self.image[offset:offset + size], data))
            self.image[offset:offset + size] = data
            body = struct.pack("<2I", size, 0)
        self.held.append(request) if self.state == "cut" else self.reply(unique, body)
