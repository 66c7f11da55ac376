"""Go's `Stream` changes its `bytes.Buffer` after it has returned, so the next block is cut short.

A proposer builds each block in one buffer. Its stream to a paused node meets its deadline. It
then resets the buffer, builds again, and streams to another node. In a few percent of such tries,
that node signs a block without its first bytes, and the call succeeds.

`Stream` does not wait for its `io.Copy`, and `Buffer.WriteTo` moves the buffer's offset once its
write to the pipe has failed. The earlier client did not do this. Only a comment on `Stream` now
says that a read may be under way, and the changelog does not. The control takes a new buffer.

It needs Go.
"""

import signal
import subprocess

from callers import PORT, Cluster, conclude, go_program

PROPOSER = """package main

import ("bytes"; "context"; "crypto/rand"; "fmt"; "os"; "swell"; "time")

func main() {
    live, _ := swell.Open(os.Args[1], os.Args[2], "")
    paused, _ := swell.Open(os.Args[3], os.Args[4], "")
    block := make([]byte, 8_000_000)
    rand.Read(block)
    for try := range 500 {
        buffer := bytes.NewBuffer(bytes.Clone(block))
        ctx, cancel := context.WithTimeout(context.Background(), 30*time.Millisecond)
        paused.Stream(ctx, 1, buffer, 0)
        cancel()
        if os.Args[5] == "new" { buffer = new(bytes.Buffer) }
        buffer.Reset()
        buffer.Write(block)
        // A slot takes one block, so only a try that has met the race goes on.
        if buffer.Len() == len(block) { continue }
        answer, err := live.Stream(context.Background(), 1, buffer, 5*time.Second)
        if err != nil { panic(err) }
        fmt.Println("try", try, "certified", answer.BlockBytes, "of", len(block), "bytes")
        os.Exit(1)
    }
}
"""


def trial(has_trigger):
    with Cluster(4, "--told-slots", "--schedule", 0) as net:
        command = [go_program(net.folder, PROPOSER)]
        net.start_all()
        net.advance(1)
        net.process[1].send_signal(signal.SIGSTOP)
        for node in (0, 1):
            command += [f"127.0.0.1:{PORT + node}", net.homes[node] / "token"]
        code = subprocess.run([*command, "same" if has_trigger else "new"], timeout=120).returncode
        assert code in (0, 1)
        return code == 0


conclude(trial)
