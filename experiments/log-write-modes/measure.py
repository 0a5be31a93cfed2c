#!/usr/bin/env python3
"""Usage: measure.py DIRECTORY

Times the I/O of a commit, an entry and then its marker, with three writers on one disk.
journal/commit-path.md has the results.
"""
import mmap
import multiprocessing
import os
import sys
import tempfile
import threading
import time

MODES = ("prewritten", "dsync", "no-marker", "zero-fill", "fallocate", "growing")
WRITER_COUNT = 3
DURATION_S = 1.5
MEBIBYTE = 1 << 20
BLOCK_SIZE = 4096


def allocate_buffer(size):
    memory = mmap.mmap(-1, 8 * MEBIBYTE, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(os.urandom(len(memory)))
    return memoryview(memory)[2 * MEBIBYTE :][:size]


def sleep_until(time_s):
    time.sleep(max(0, time_s - time.monotonic()))


def run_writer(directory, mode, entry_size, interval_s, barrier, results):
    flags = os.O_RDWR | os.O_CREAT | os.O_DIRECT | (os.O_DSYNC if mode == "dsync" else 0)
    segment, markers, spare = (os.open(f"{directory}/{name}", flags) for name in ("segment", "marker", "spare"))
    entry, marker, filler = map(allocate_buffer, (entry_size, BLOCK_SIZE, MEBIBYTE))
    commit_count = int(DURATION_S / interval_s)
    fill_offsets = range(0, commit_count * entry_size, MEBIBYTE)

    def write_durably(descriptor, content, offset):
        os.pwrite(descriptor, content, offset)
        if mode != "dsync":
            os.fdatasync(descriptor)

    def fill_spare():
        for offset in fill_offsets if mode == "zero-fill" else ():
            sleep_until(start_s + offset / entry_size * interval_s)
            write_durably(spare, filler, offset)

    if mode == "fallocate":
        os.posix_fallocate(segment, 0, commit_count * entry_size)
    elif mode != "growing":
        for offset in fill_offsets:
            os.pwrite(segment, filler, offset)
    os.fsync(segment)
    write_durably(markers, filler[: 2 * BLOCK_SIZE], 0)

    barrier.wait()
    start_s, start_cpu_s, latencies_ms = time.monotonic(), time.process_time(), []
    fill_thread = threading.Thread(target=fill_spare)
    fill_thread.start()
    for index in range(commit_count):
        sleep_until(start_s + index * interval_s)
        commit_start_s = time.monotonic()
        write_durably(segment, entry, index * entry_size)
        if mode != "no-marker":
            write_durably(markers, marker, index % 2 * BLOCK_SIZE)
        latencies_ms.append(1000 * (time.monotonic() - commit_start_s))
    fill_thread.join()
    cpu_us = 1e6 * (time.process_time() - start_cpu_s) / commit_count
    latencies_ms.sort()
    p50_ms, p99_ms = latencies_ms[commit_count // 2], latencies_ms[commit_count * 99 // 100]
    results.put(f"{mode}, {entry_size >> 10} KiB: p50 {p50_ms:.2f} ms, p99 {p99_ms:.2f} ms, CPU {cpu_us:.0f} us")


def measure_mode(parent_directory, mode, entry_size, interval_s):
    barrier, results = multiprocessing.Barrier(WRITER_COUNT), multiprocessing.Queue()
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        writers = [
            multiprocessing.Process(
                target=run_writer,
                args=(tempfile.mkdtemp(dir=directory), mode, entry_size, interval_s, barrier, results),
            )
            for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
    return results.get(timeout=1)


if __name__ == "__main__":
    for size, interval in ((128 << 10, 0.004), (352 << 10, 0.002)):
        for write_mode in MODES:
            print(measure_mode(sys.argv[1], write_mode, size, interval), flush=True)
