"""Go's `Stream` of a buffer that is too large uses up the slot, so no smaller block can take it.

The node refuses a stream whose declared length is too large before it opens it, and the client
used to declare the length of a `bytes.Reader` or `bytes.Buffer`. It now sends every body through
a pipe, with no length. The control gives the same buffer to `Publish`.

It needs Go.
"""

import subprocess

from tools import PORT, Cluster, conclude, go_program

PROPOSER = """package main

import ("bytes"; "context"; "fmt"; "os"; "swell"; "time")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
    defer cancel()
    block := make([]byte, 1_000_001)
    var err error
    if os.Args[3] == "stream" {
        _, err = node.Stream(ctx, 1, bytes.NewReader(block), 0)
    } else {
        _, err = node.Publish(ctx, 1, block)
    }
    fmt.Println("the large block:", err)
    _, err = node.Stream(ctx, 1, bytes.NewReader(block[:500_000]), 0)
    fmt.Println("a smaller one:", err)
    if err != nil { os.Exit(1) }
}
"""


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0, "--max-block-bytes", 1_000_000) as net:
        program = go_program(net.folder, PROPOSER)
        net.start_all()
        net.advance(1)
        call = "stream" if has_trigger else "publish"
        command = [program, f"127.0.0.1:{PORT}", net.homes[0] / "token", call]
        return subprocess.run(command).returncode == 0


conclude(trial)
