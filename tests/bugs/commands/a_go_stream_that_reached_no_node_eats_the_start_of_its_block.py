"""Go's `Stream` reads 32 kB of its block before it has a connection, and drops them.

The API forbids repeating a stream only "once any of its body has gone". The node is restarting, so
the first call ends with "connection refused". The caller tries again with the same reader, and a
block without its first 32 kB is signed and certified. In the control the node is up.

Cause: the goroutine that feeds the pipe starts before the request does.

It needs Go.
"""

import os
import signal
import time

from tools import PORT, Cluster, conclude, go_program

PROPOSER = """package main

import ("context"; "errors"; "fmt"; "io"; "os"; "swell"; "syscall"; "time")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
    defer cancel()
    file, _ := os.Open(os.Args[3])
    block := io.LimitReader(file, 1_000_000)
    answer, err := node.Stream(ctx, 9, block, 10*time.Second)
    if errors.Is(err, syscall.ECONNREFUSED) {
        fmt.Println("the first call:", err)
        node.WaitReady(ctx)
        node.AdvanceSlot(ctx, 9)
        answer, err = node.Stream(ctx, 9, block, 10*time.Second)
    }
    fmt.Println("published", answer.BlockBytes, "bytes of 100000:", err)
    if err != nil { os.Exit(1) }
}
"""


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0) as net:
        program, block = go_program(net.folder, PROPOSER), net.folder / "block"
        block.write_bytes(os.urandom(100_000))
        net.start_all()
        net.advance(9)
        if has_trigger:
            net.kill(0, signal.SIGTERM)
        go = net.spawn(program, f"127.0.0.1:{PORT}", net.homes[0] / "token", block)
        if has_trigger:
            time.sleep(1)
            net.start(0)
            net.advance(9)
        assert go.wait() == 0
        written, end = net.read(1, 9)
        assert end["verdict"] == "available", end
        return written == block.read_bytes()


conclude(trial)
