"""Behind a default nginx, Go's `Follow` ends if its node is paused or cut off for two minutes.

Promise: `Follow` lasts "until the context ends or the node refuses. A stream that breaks goes on
where it was". A call is repeated while the node "cannot be reached". docs/operating.md describes
the API behind a default nginx. examples/cometbft exits when `Follow` returns.

The node is paused for 130 s. The control has the same pause, and no proxy. This takes 3 minutes.

Cause: nginx answers 504 for a node that is silent, and 502 only for one that refuses or closes the
connection. `passing` in clients/go/client.go has only 502. A 504 that is not the node's own JSON
should be repeated too. Python has the same list, but its `follow` times out before nginx does.

It needs Go, and nginx on the path or in NGINX_PROGRAM.
"""

import os
import signal
import time

from cluster import PORT, Cluster, conclude, go_program, wait

FOLLOWER = """package main

import ("context"; "fmt"; "os"; "swell")

func main() {
    node, _ := swell.Open(os.Args[1], os.Args[2], "")
    fmt.Println("Go's Follow returns:", node.Follow(context.Background(), func(e swell.Event) {
        if e.Type == "available" { os.Exit(0) }
    }))
    os.Exit(1)
}
"""


def start_nginx(net):
    kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    paths = " ".join(f"{kind}_temp_path {net.folder}/nginx;" for kind in kinds)
    (net.folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid {net.folder}/nginx.pid; error_log /dev/null; events {{}}
        http {{ access_log off; {paths} server {{
            listen 127.0.0.1:{PORT + 100}; location / {{ proxy_pass http://127.0.0.1:{PORT + 3}; }}
        }} }}""")
    nginx = os.environ.get("NGINX_PROGRAM", "nginx")
    net.spawn(nginx, "-e", "stderr", "-c", net.folder / "nginx.conf")
    return PORT + 100


def trial(has_trigger):
    with Cluster(4, "--told-slots", "--schedule", 0) as net:
        program = go_program(net.folder, FOLLOWER)
        net.start_all()
        api = f"127.0.0.1:{start_nginx(net) if has_trigger else PORT + 3}"
        go = net.spawn(program, api, net.homes[3] / "token")
        time.sleep(1)
        net.process[3].send_signal(signal.SIGSTOP)
        time.sleep(130)
        net.process[3].send_signal(signal.SIGCONT)
        time.sleep(1)
        net.ready(3)
        net.advance(1)
        net.publish(0, 1, b"the block")
        wait(lambda: go.poll() is not None, 15)
        print("it has had the next block's event:", go.poll() == 0)
        return go.poll() == 0


conclude(trial)
