"""The log's filter is `warning`, as Python and syslog spell it, or `info` from a file of variables
with Windows line ends. The node may refuse it. If it runs, it must still log an error: here, that a
reload has not taken the new roster.

Control: `warn` and `info`."""

import os
import signal
import time

from field import Network, conclude


def trial(has_trigger):
    kept = True
    for level in ("warning", "info\r") if has_trigger else ("warn", "info"):
        with Network(1) as net:
            if not net.start(0, env=os.environ | {"SWELL_LOG": level}):
                print(repr(level), "is refused")
                continue
            with open(net.roster, "a") as roster:
                roster.write("[[epoch")
            net.process[0].send_signal(signal.SIGHUP), time.sleep(2)
            net.kill(0, signal.SIGTERM)
            print(f"with {level!r} the log has {len(net.log(0).splitlines())} lines")
            kept &= "ERROR" in net.log(0)
    return kept


conclude(trial)
