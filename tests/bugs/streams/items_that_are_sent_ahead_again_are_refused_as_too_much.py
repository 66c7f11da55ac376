"""Items that went ahead before are left out, and any request may be sent twice. The same 1.1 MB are
given to `ahead` twice, where 2 MB may go ahead. The second call must not be refused as too much.
--control gives 0.9 MB twice."""

import os
import time

from slices import Network, conclude, items


def trial(has_trigger):
    with Network(4, "--told-slots", "--schedule", "0", "--max-block-bytes", 2_000_000) as network:
        network.start_all(slot=1)
        body = items([os.urandom(1000) for _ in range(1100 if has_trigger else 900)])
        assert network.call(0, "/v1/slots/2/ahead", body)[0] == 204
        time.sleep(2)
        status, answer = network.call(0, "/v1/slots/2/ahead", body)
        print("the same items again:", status, answer)
        return status != 413


conclude(trial)
