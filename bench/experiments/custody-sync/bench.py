#!/usr/bin/env python3
"""Times ways to make one save durable, with many processes saving at the same instant.

usage: bench.py DIRECTORY PROCESSES SAVE_KB ROUNDS [WAY...]
"""
import multiprocessing
import os
import shutil
import sys
import time

FLAGS = os.O_RDWR | os.O_CREAT


def sync_directory():
    directory = os.open(".", os.O_RDONLY)
    os.fsync(directory)
    os.close(directory)


def log(prepare):
    """One file, written at increasing offsets, after `prepare(file, total_bytes)`."""
    def start(data, rounds):
        file = os.open("log", FLAGS)
        prepare(file, len(data) * rounds)
        os.fsync(file)
        sync_directory()

        def save(nth):
            os.pwrite(file, data, nth * len(data))
            os.fdatasync(file)
        return save
    return start


def files(rename):
    """A file for each save."""
    def start(data, _rounds):
        def save(nth):
            file = os.open("new" if rename else str(nth), FLAGS)
            os.write(file, data)
            os.fdatasync(file)
            os.close(file)
            if rename:
                os.rename("new", str(nth))
            sync_directory()
        return save
    return start


append = log(lambda file, size: None)
WAYS = {
    "append": append,
    "fallocate": log(lambda file, size: os.posix_fallocate(file, 0, size)),
    "recycle": log(lambda file, size: os.write(file, bytes(size))),
    "file-each": files(rename=False),
    "rename": files(rename=True),
    # Appending just after an unsynced write, 16 times as long, to a new file.
    "beside-archive": append,
}


start_at = multiprocessing.RawValue("d")


def choose_start():
    start_at.value = time.time() + 0.4


def worker(path, way, data, rounds, barrier, times):
    os.makedirs(path)
    os.chdir(path)
    save = WAYS[way](data, rounds)
    took = []
    for nth in range(rounds):
        if way == "beside-archive":
            with open(f"{nth}.block", "wb") as block:
                block.write(data * 16)
        barrier.wait()
        # A barrier wakes its processes one by one, so all wait for a common instant too.
        time.sleep(max(0, start_at.value - time.time()))
        began = time.perf_counter()
        save(nth)
        took.append(time.perf_counter() - began)
    barrier.wait()
    times.put(took)


def main():
    root = os.path.join(os.path.abspath(sys.argv[1]), "custody-sync")
    processes, save_kb, rounds = map(int, sys.argv[2:5])
    data = os.urandom(save_kb * 1024)
    for way in sys.argv[5:] or WAYS:
        barrier = multiprocessing.Barrier(processes, choose_start)
        times = multiprocessing.SimpleQueue()
        workers = [
            multiprocessing.Process(target=worker, args=(f"{root}/{n}", way, data, rounds, barrier, times))
            for n in range(processes)
        ]
        for process in workers:
            process.start()
        ms = sorted(1000 * took for _ in workers for took in times.get())
        for process in workers:
            process.join()
        shutil.rmtree(root)
        print(f"{way:15} p50 {ms[len(ms) // 2]:8.2f} ms   p99 {ms[len(ms) * 99 // 100]:8.2f} ms", flush=True)


if __name__ == "__main__":
    main()
