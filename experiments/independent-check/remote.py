#!/usr/bin/env python3
"""Records and checks a cluster on other machines. The operator injects the node faults, and lists them for 'check'.
For a secured cluster, set POMELO_CREDENTIALS to a credential that was created with --admin."""
import argparse
import base64
import random
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
from checker import read_events
from recorder import NATIVE_JARS, Recorder, check_history, compile_clients, flip_bytes, read_credential, run_cli

HTTP_PORT_OFFSET = 3
# The fault list has another clock than the clients. This covers the difference and the rounding of its times.
FAULT_TIME_MARGIN_US = 200_000
STOPPING_FAULTS = ("kill", "pause", "power_loss", "partition")
FAULTS = {*STOPPING_FAULTS, "pause", "power_loss", "partition", "client_partition", "growth", "slow_disk", "overload",
          "wrong_clock", "restart", "wipe", "packet_loss", "full_disk", "damage"}


def get_time_us():
    return time.time_ns() // 1000


def parse_addresses(text):
    return [(host, int(port)) for host, port in (address.split(":") for address in text.split(","))]


def serve_clock(options):
    """Answers each UDP datagram with its first 16 bytes and this machine's time."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", options.clock_port))
        while True:
            request, address = server.recvfrom(16)
            server.sendto(b"%s %d" % (request, get_time_us()), address)


def probe_clock(node, address, file):
    while True:
        time.sleep(0.1)
        with socket.socket(type=socket.SOCK_DGRAM) as client:
            client.settimeout(0.5)
            client.sendto(b"%d" % get_time_us(), address)
            try:
                response = client.recv(64).decode()
            except OSError:
                continue  # A fault has stopped the responder.
            file.write(f"{get_time_us()} {node} {response}\n")


def probe_role(node, host, port, file):
    scheme, headers, tls_context = "http", {}, None
    if credential := read_credential():
        name, secret, authority = credential
        scheme, tls_context = "https", ssl.create_default_context(cadata=authority)
        headers["Authorization"] = "Basic " + base64.b64encode(f"{name}:{secret}".encode()).decode()
    request = urllib.request.Request(f"{scheme}://{host}:{port + HTTP_PORT_OFFSET}/metrics", headers=headers)
    while True:
        try:
            with urllib.request.urlopen(request, timeout=1, context=tls_context) as response:
                lines = response.read().decode().splitlines()
            is_leader = any(line.startswith("pomelo_replica_is_leader") and float(line.split()[-1]) for line in lines)
            role = "leader" if is_leader else "follower"
        except urllib.error.HTTPError:
            role = "starting"
        except Exception:  # Faults cause socket errors and truncated responses.
            role = "down"
        file.write(f"{get_time_us()} {node} {role}\n")
        time.sleep(0.25)


def record_history(options):
    """Runs the recording clients, kills and pauses consumers, and samples each node's clock and role."""
    recorder = Recorder(options.servers, options.directory, options.seed)
    clock_file, role_file = (open(recorder.history_directory / name, "w", buffering=1) for name in ("clocks", "roles"))
    for node, (host, port) in enumerate(options.servers + options.added_servers):
        threading.Thread(target=probe_clock, args=(node, (host, options.clock_port), clock_file), daemon=True).start()
        threading.Thread(target=probe_role, args=(node, host, port, role_file), daemon=True).start()
    try:
        recorder.start_workload(options.java_home, options.duration, options.max_delay_ms)
        deadline = time.monotonic() + options.duration - 40
        while time.monotonic() < deadline:
            with recorder.interrupt_consumer():
                time.sleep(recorder.random.uniform(1, 8))
            time.sleep(recorder.random.uniform(0.5, 4))
            recorder.check_consumers_running()
        time.sleep(max(0, deadline + 35 - time.monotonic()))
        recorder.finish_workload()
        run_cli("cluster", "health", "--server", recorder.servers)
    finally:
        recorder.stop_clients()


def run_bulk_load(options):
    """Runs BulkLoad.java on a new topic. Use another machine than for 'record', and copy the file to history/bulk*."""
    servers = ",".join(f"{host}:{port}" for host, port in options.servers)
    with tempfile.TemporaryDirectory() as class_directory:
        compile_clients(options.java_home, class_directory)
        subprocess.run([options.java_home / "bin/java", "-Xmx8g", "-cp", f"{class_directory}:{NATIVE_JARS}", "BulkLoad",
                        servers, options.file, options.topic, str(options.rate), str(options.duration)], check=True)


def damage_files(options):
    """Flips one byte in a quarter of the files of a node's data directory. Use it only on a test cluster."""
    for path, offset in flip_bytes(options.directory, random.Random(options.seed)):
        print(path, offset)


def derive_intervals(line, roles):
    """Yields (kind, subject, start, end) for a line of the fault list."""
    fault, node_list, *times = line.split()
    if fault not in FAULTS:
        raise ValueError(f"fault {fault!r} is not one of {sorted(FAULTS)}")
    nodes = [int(node) for node in node_list.split(",")]
    requested, effective, removed = (int(float(value) * 1e6) for value in times)
    requested -= FAULT_TIME_MARGIN_US
    previous_roles = {node: role for time_us, node, role in roles if time_us < requested}
    description = ",".join(f"{node}{'(leader)' * (previous_roles[node] == 'leader')}" for node in nodes)
    yield "fault", fault, requested, removed
    yield "effect", f"{fault}:{description}", requested, removed
    if fault == "growth":
        yield "growth", "any", requested, removed + FAULT_TIME_MARGIN_US
    for group, count in Counter(node // 3 for node in nodes).items():
        if fault == "full_disk" and count > 1:
            yield "no_space", group, requested, removed
        if fault in STOPPING_FAULTS and count > 1:
            samples = [(time_us, node, role) for time_us, node, role in roles if time_us > removed and node // 3 == group]
            # The majority has returned when a second node answers, even if it is still recovering.
            first_responses = {node: time_us for time_us, node, role in reversed(samples) if role != "down"}
            return_time = sorted(first_responses.values())[1]
            election_time = next(time_us for time_us, _, role in samples if role == "leader" and time_us >= return_time)
            print(f"{fault} of group {group}: majority {(return_time - removed) / 1000:.0f} ms",
                  f"and leader {(election_time - removed) / 1000:.0f} ms after the fault's removal", flush=True)
            yield "no_majority", group, effective + FAULT_TIME_MARGIN_US, removed - FAULT_TIME_MARGIN_US
            yield "outage", group, requested, return_time
            yield "first_election", group, return_time, election_time


def check_record(options):
    """Checks a record. Each line of the fault list has a fault, its node ids joined by commas, and three epoch times
    in seconds: when it was requested, when it was certainly in effect, and when its removal was requested."""
    directory = options.directory / "history"
    roles = sorted((time_us, int(node), role) for time_us, (node, role) in read_events(directory / "roles"))
    with open(directory / "faults-nodes", "w") as file:
        for line in filter(str.strip, options.fault_list.read_text().splitlines()):
            for kind, subject, start, end in derive_intervals(line, roles):
                print(end, kind, subject, start, file=file)
    sys.exit(check_history(directory))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function in (("clock", serve_clock), ("record", record_history), ("bulk", run_bulk_load),
                           ("damage", damage_files), ("check", check_record)):
        commands[name] = subparsers.add_parser(name, help=function.__doc__, description=function.__doc__)
        commands[name].set_defaults(function=function)
    for name in ("record", "bulk"):
        commands[name].add_argument("--servers", type=parse_addresses, required=True,
                                    help="HOST:PORT of every node, in the order of node ids, joined by commas")
        commands[name].add_argument("--java-home", type=Path, required=True, help="a JDK 25")
        commands[name].add_argument("--duration", type=int, required=True, help="seconds of load")
    for name in ("clock", "record"):
        commands[name].add_argument("--clock-port", type=int, required=True, help="UDP port of 'clock' on the nodes")
    for name in ("record", "damage"):
        commands[name].add_argument("--seed", type=int, required=True)
    commands["damage"].add_argument("directory", type=Path)
    commands["record"].add_argument("--added-servers", type=parse_addresses, default=[],
                                    help="like --servers, for the nodes that the operator adds during the run")
    commands["record"].add_argument("--max-delay-ms", type=int, default=80, help="between a sending thread's operations")
    commands["record"].add_argument("directory", type=Path, help="output directory, which must not exist")
    commands["bulk"].add_argument("--topic", required=True)
    commands["bulk"].add_argument("--rate", type=int, required=True, help="offered messages per second")
    commands["bulk"].add_argument("file", type=Path, help="the output is appended to it")
    commands["check"].add_argument("directory", type=Path, help="output directory of 'record'")
    commands["check"].add_argument("fault_list", type=Path)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.function(options)


if __name__ == "__main__":
    main()
