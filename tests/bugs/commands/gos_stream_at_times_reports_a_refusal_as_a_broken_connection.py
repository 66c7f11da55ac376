"""Go's `Stream` at times says that the connection has ended, where a healthy node has refused.

Promise: refusals match their errors by `errors.Is` (clients/go). Each of 500 streams is for a
slot that is far ahead, and must end in `wrong_time`. In the control `Publish` sends little.

Likely cause: the node closes the connection after a refusal, and net/http reports the end of the
connection or a failed write in place of an answer.

It needs Go.
"""

import subprocess

from tools import PORT, Cluster, conclude, go_program

PROPOSER = """package main

import ("bytes"; "context"; "errors"; "fmt"; "os"; "swell"; "time")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
    defer cancel()
    var others []error
    for range 500 {
        var err error
        if os.Args[3] == "stream" {
            _, err = node.Stream(ctx, 999, bytes.NewReader(make([]byte, 3_000_000)), 0)
        } else {
            _, err = node.Publish(ctx, 999, []byte("a transaction"))
        }
        var refusal *swell.Refusal
        if !errors.As(err, &refusal) || refusal.Word != "wrong_time" {
            others = append(others, err)
        }
    }
    if others != nil {
        fmt.Println(len(others), "were no refusal, such as:", others[0])
        os.Exit(1)
    }
}
"""


def trial(has_trigger):
    with Cluster(2, "--told-slots", "--schedule", 0) as net:
        program = go_program(net.folder, PROPOSER)
        net.start_all()
        net.advance(1)
        call = "stream" if has_trigger else "publish"
        command = [program, f"127.0.0.1:{PORT}", net.homes[0] / "token", call]
        return subprocess.run(command, timeout=90).returncode == 0


conclude(trial)
