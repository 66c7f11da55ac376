"""Go's `Stream` ignores its deadline if its block is the body of a request from an idle builder.

Promise: a call lasts "until its context ends, so give each a deadline" (clients/go/README.md).

A builder posts its block to the chain, whose handler passes `request.Body` to `Stream`. The builder
then falls silent. The control's builder writes on.

Cause: `Stream` defers the block's `Close` while its own goroutine is in `Read`, and such a body's
`Close` waits for that `Read`.

It needs Go.
"""

from tools import PORT, Cluster, conclude, go_program, wait

PROPOSER = """package main

import ("context"; "fmt"; "io"; "net/http"; "net/http/httptest"; "os"; "swell"; "time")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    chain := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
        ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
        defer cancel()
        _, err := node.Stream(ctx, 1, r.Body, 0)
        fmt.Println("Stream returns:", err)
        os.Exit(0)
    }))
    block, builder := io.Pipe()
    go http.Post(chain.URL, "application/octet-stream", block)
    gap, _ := time.ParseDuration(os.Args[3])
    for { builder.Write(make([]byte, 20_000)); time.Sleep(gap) }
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
        has_returned = wait(lambda: go.poll() is not None, 20)
        print("with a deadline of 2 s, Stream has returned within 22 s:", has_returned)
        return has_returned


conclude(trial)
