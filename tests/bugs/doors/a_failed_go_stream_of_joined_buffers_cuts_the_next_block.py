"""A proposer streams a head and a buffer, joined by `io.MultiReader`. Its stream to a paused node
meets its deadline. It resets the buffer, builds again, and streams to another node. In some tries
that node signs a block without its first bytes, and the call succeeds.

Promise: only a block that is not in memory may still be read once `Stream` has returned.

Cause: `Stream` (clients/go/streams.go) waits for its `io.Copy` only if the block has one of three
types. `io.MultiReader`, `io.NopCloser` and `bufio.Reader` pass `WriteTo` on to the buffer, which
moves its offset once the pipe has closed. So the late step is not merely a `Read`.

The control takes a new buffer. It needs Go.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "connectors"))
from cluster import PORT, Cluster, conclude, go_program  # noqa: E402

PROPOSER = """package main

import ("bytes"; "context"; "crypto/rand"; "fmt"; "io"; "os"; "strings"; "swell"; "time")

func withHead(body io.Reader) io.Reader { return io.MultiReader(strings.NewReader("head"), body) }

func main() {
    live, _ := swell.Open(os.Args[1], os.Args[2], "")
    paused, _ := swell.Open(os.Args[3], os.Args[4], "")
    body := make([]byte, 8_000_000)
    rand.Read(body)
    for try := range 2000 {
        buffer := bytes.NewBuffer(bytes.Clone(body))
        ctx, cancel := context.WithTimeout(context.Background(), 30*time.Millisecond)
        paused.Stream(ctx, 1, withHead(buffer), 0)
        cancel()
        if os.Args[5] == "new" { buffer = new(bytes.Buffer) }
        buffer.Reset()
        buffer.Write(body)
        // A slot takes one block, so only a try that has met the race goes on.
        if buffer.Len() == len(body) { continue }
        answer, err := live.Stream(context.Background(), 1, withHead(buffer), 5*time.Second)
        if err != nil { panic(err) }
        fmt.Println("try", try, "certified", answer.BlockBytes, "of", 4+len(body), "bytes")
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
        code = subprocess.run([*command, "same" if has_trigger else "new"], timeout=240).returncode
        assert code in (0, 1)
        return code == 0


conclude(trial)
