"""A reader of /v1/events that falls behind, and never stops reading, loses events and is not told.

The reader is the Go client's `Follow`, unchanged, with a handler that takes 30 ms for each event
while the chain publishes small blocks as fast as it can. In the control the handler takes no time.
It needs `go`.
"""

import os
import shutil
import subprocess
import time

from nodes import PORT, Network, conclude

READER = """package main

import ("context"; "fmt"; "os"; "time"; "swell")

func main() {
	err := swell.New(os.Args[1], os.Args[2]).Follow(context.Background(), func(event swell.Event) {
		fmt.Println(time.Now().UnixMilli(), event.Type, event.Slot)
		if _, err := os.Stat(os.Args[3]); err == nil {
			time.Sleep(30 * time.Millisecond)
		}
	})
	fmt.Println(0, "error", err)
}
"""
SLOTS = 1500


def trial(has_trigger):
    with Network(2, "--told-slots", "--slot-ms", 20, schedule=[0]) as net:
        program, slow, heard = (f"{net.folder}/{name}" for name in ("program", "slow", "heard"))
        shutil.copytree("clients/go", f"{program}/swell")
        open(f"{program}/main.go", "w").write(READER)
        open(f"{program}/go.mod", "w").write(
            "module reader\ngo 1.24\nrequire swell v0.0.0\nreplace swell => ./swell\n"
        )
        subprocess.run(
            ["go", "build", "-o", "reader"],
            cwd=program,
            check=True,
            env={"GOCACHE": f"{net.folder}/cache"} | os.environ,
        )
        net.start_all()
        if has_trigger:
            open(slow, "w").close()
        reader = subprocess.Popen(
            [
                f"{program}/reader",
                f"127.0.0.1:{PORT}",
                open(f"{net.homes[0]}/token").read().strip(),
                slow,
            ],
            stdout=open(heard, "w"),
        )
        try:
            time.sleep(1)
            for slot in range(1, SLOTS + 1):
                net.advance(slot)
                net.publish(0, slot, os.urandom(100), "")
                time.sleep(0.02)
            # The handler is quick again, and reads all that is left.
            if has_trigger:
                os.remove(slow)
            time.sleep(5)
        finally:
            reader.kill()
        lines = [line.split() for line in open(heard)]
        assert lines and net.process[0].poll() is None
        available = {int(line[2]) for line in lines if line[1] == "available"}
        lost = sorted(set(range(1, SLOTS + 1)) - available)
        is_told = any(line[1] in ("lagged", "error") for line in lines)
        times = [int(line[0]) for line in lines if line[1] != "error"]
        print(
            f"the reader had {len(lines)} events, and its longest pause was"
            f" {max(b - a for a, b in zip(times, times[1:], strict=False))} ms"
        )
        print(
            f"it had no `available` for {len(lost)} slots {lost[:1] + lost[-1:]};"
            f" it had `lagged` or an error: {is_told}"
        )
        print(
            "the node counts",
            {why: n for why, n in net.call(0, "/v1/status")[1]["counters"]["shed"].items() if n},
        )
        return not lost or is_told


conclude(trial)
