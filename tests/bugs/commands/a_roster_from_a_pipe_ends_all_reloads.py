"""If the roster came once from a named pipe, the first SIGHUP is the last that does anything.

Promise: a reload takes the followers and a renewed certificate (docs/operating.md). The control's
roster is a file.

Cause: only secrets and the config are guarded against a second read. `reload` waits for ever to
open the roster, with nothing in the log, and later signals wait behind it. A piped
`tls_cert_file` is read the same way.
"""

import os
import signal
import threading
import time

from tools import Cluster, conclude, wait


def trial(has_trigger):
    with Cluster(2) as net:
        pipe, home = net.folder / "pipe", net.homes[0]
        os.mkfifo(pipe, 0o600)
        threading.Thread(target=pipe.write_text, args=[net.roster.read_text()], daemon=True).start()
        follower = net.add_follower(0)
        net.start(0, "--roster", pipe if has_trigger else net.roster)
        net.process[0].send_signal(signal.SIGHUP)
        time.sleep(1)
        with open(home / "config.toml", "a") as config:
            config.write(f'\nfollowers = ["{net.keys[follower]}"]\n')
        net.process[0].send_signal(signal.SIGHUP)
        return wait(lambda: "took the config's followers" in (home / "log").read_text(), 15)


conclude(trial)
