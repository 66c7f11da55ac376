"""Go's `Stream` does not return at its context's deadline, or when its node dies.

Promise: a call lasts "until its context ends, so give each a deadline" (clients/go/README.md).

A builder writes into an `io.Pipe`, and then waits for more to write. The deadline passes, and the
node is killed, but `Stream` returns only when the builder next writes or closes. A caller that
closes the pipe after `Stream` has returned hangs for ever. The control's builder writes on.

Cause: clients/go/streams.go gives the reader straight to net/http, which after a failure waits for
its write loop, and that is blocked in `Read`. `Stream` should close the reader, or read it apart.

It needs Go.
"""

import time

from cluster import PORT, Cluster, conclude, go_program, wait

PROPOSER = """package main

import ("context"; "fmt"; "io"; "os"; "swell"; "time")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    block, builder := io.Pipe()
    defer builder.Close()
    go func() {
        gap, _ := time.ParseDuration(os.Args[3])
        for { builder.Write([]byte("a transaction")); time.Sleep(gap) }
    }()
    ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
    defer cancel()
    _, err := node.Stream(ctx, 1, block, 0)
    fmt.Println("Stream returns:", err)
}
"""


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0) as net:
        program = go_program(net.folder, PROPOSER)
        net.start_all()
        net.advance(1)
        gap = "1h" if has_trigger else "100ms"
        go = net.spawn(program, f"127.0.0.1:{PORT}", net.homes[0] / "token", gap)
        written, end = net.read(1, 1, 10_000)
        assert written and end["verdict"] == "abandoned", end
        time.sleep(3)
        net.kill(0)
        has_returned = wait(lambda: go.poll() is not None, 40)
        print("with a deadline of 2 s, Stream has returned within 45 s:", has_returned)
        return has_returned


conclude(trial)
