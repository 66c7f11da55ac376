"""A node whose data directory is in a folder such as `vol$a` runs, but not after a wipe.

Promises: "Write `./` before a literal `~`, `$` or `%`" (CHANGELOG.md). A node starts on an empty
disk (docs/operating.md). The control's folder has no `$`.

Cause: `config::resolve` takes a `$` for a variable unless the whole path exists, even where the
part that has it does. So no `api_socket` can be in such a folder either.
"""

import re
import shutil
import signal

from tools import SWELL, Cluster, conclude, wait


def trial(has_trigger):
    with Cluster(1) as net:
        path, config = "./vol$a/data" if has_trigger else "./vol/data", net.homes[0] / "config.toml"
        config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{path}"', config.read_text()))
        (net.homes[0] / path).mkdir(parents=True)
        net.start_all()
        net.kill(0, signal.SIGTERM)
        shutil.rmtree(net.homes[0] / path)
        node = net.spawn(SWELL, "run", *net.config(0))
        assert wait(lambda: node.poll() is not None or net.is_ready(0), 20)
        return node.poll() is None


conclude(trial)
