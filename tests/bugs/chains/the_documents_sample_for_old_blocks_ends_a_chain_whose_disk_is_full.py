"""A chain serves old blocks with the sample of docs/embedding.md, word for word. Swell's disk is
full for a moment, while a peer catches up. `supply` gives NotSaved, on which its rustdoc says "go
on supplying". The sample returns that error, so the chain's loop ends, and the peer gets no more
blocks, also after the disk has room again.

In the control the disk is never full."""

import contextlib
import os
import resource
import select
import subprocess
import time

import nodes
from chains import TARGET, client_program, conclude


def trial(has_trigger):
    samples = [it.split("```")[0] for it in open("docs/embedding.md").read().split("```rust\n")[1:]]
    os.makedirs(TARGET, exist_ok=True)
    os.environ["SAMPLE"] = f"{TARGET}/wanted-sample.rs"
    with open(os.environ["SAMPLE"], "w") as file:
        file.write("{" + next(it for it in samples if "Event::Wanted" in it) + "}")
    program = client_program("wanted")
    # Another network computes the roots.
    with nodes.Network(1) as other:
        other.start_all()
        blocks = {
            other.call(0, "/v1/blocks", f"block {i}".encode())[1]["root"]: f"block {i}"
            for i in range(10)
        }
    with nodes.Network(4) as net:
        assert all(net.start(v) for v in (1, 2, 3))
        command = [
            program,
            f"{net.homes[0]}/config.toml",
            *[word for pair in blocks.items() for word in pair],
        ]
        chain = subprocess.Popen(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            restore_signals=False,
        )
        try:
            assert (
                select.select([chain.stdout], [], [], 40)[0]
                and chain.stdout.readline() == "ready\n"
            )
            net.ready([1, 2, 3])

            # Python ignores SIGXFSZ and the program inherits that, so a limit on a file's size acts
            # as a full disk.
            def limit(size):
                return resource.prlimit(
                    chain.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY)
                )

            first, second, third, *_ = blocks
            assert net.get(1, first, 12000) == b"block 0"
            if has_trigger:
                limit(1)
            print("while the disk is full:", net.get(1, second, 5000))
            time.sleep(1)
            with contextlib.suppress(ProcessLookupError):
                limit(resource.RLIM_INFINITY)
            time.sleep(3)
            answer = net.get(1, third, 12000)
            print("after it has room again:", answer)
            if chain.poll() is not None:
                print("the chain has ended:", chain.stdout.read().strip())
            return answer == b"block 2"
        finally:
            chain.kill()
            chain.wait()


conclude(trial)
