#!/usr/bin/env python3
"""A Go proposer streams a block from a pipe. Halfway it gives up: it cancels the context, and only
then closes its end of the pipe. `Stream` returns "context canceled", but the node has signed the
half as the slot's block, and readers are told that it is available. It is a race, so the script
tries for up to 80 s.

Promise (docs/embedding.md, /openapi.json): a stream that is broken off is abandoned, and its slot
has no block.

Cause: `Stream` in clients/go/streams.go passes on the source's end without a look at the context.
Another goroutine acts on the cancellation, and the last chunk of the body can leave before that.

With --control the pipe is closed only after `Stream` has returned.
"""

import time
from subprocess import PIPE, Popen

from rigs import cluster

PROPOSER = """package main

import ("context"; "fmt"; "io"; "os"; "runtime"; "time"; "swell")

func main() {
    runtime.GOMAXPROCS(16) // As on a large host.
    node, err := swell.Open(os.Args[1], os.Args[2], "")
    if err != nil { panic(err) }
    for slot := uint64(0); ; {
        if _, err := fmt.Scan(&slot); err != nil { return }
        ctx, cancel := context.WithCancel(context.Background())
        block, builder := io.Pipe()
        returned := make(chan struct{})
        go func() {
            defer builder.Close()
            fmt.Fprint(builder, "the first half of block ", slot)
            time.Sleep(10 * time.Millisecond)
            cancel()
            if os.Args[3] == "False" { <-returned }
        }()
        _, err := node.Stream(ctx, slot, block, 0)
        close(returned)
        fmt.Println(err)
    }
}
"""


def trial(has_trigger):
    with cluster.Cluster(2, "--told-slots", "--schedule", "0") as net:
        program = cluster.go_program(net.folder, PROPOSER)
        net.start_all()
        words = [program, f"127.0.0.1:{cluster.PORT}", net.homes[0] / "token", str(has_trigger)]
        with Popen(words, stdin=PIPE, stdout=PIPE, text=True) as proposer:
            slot, deadline = 0, time.monotonic() + 80
            while time.monotonic() < deadline:
                slot += 1
                net.advance(slot)
                print(slot, file=proposer.stdin, flush=True)
                said = proposer.stdout.readline().strip()
                block, end = net.read(1, slot, timeout_ms=30)
                if end["verdict"] == "available":
                    print(f"slot {slot}: Stream gave {said!r}, and the slot's block is {block}")
                    return False
                assert "context canceled" in said, said
        print(f"none of {slot} cancelled streams was signed")
        return True


cluster.conclude(trial)
