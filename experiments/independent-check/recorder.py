"""Runs the recording clients on this machine, so that all their events have one clock."""
import contextlib
import itertools
import os
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SOURCE_DIRECTORY.parent.parent
NATIVE_JARS = PROJECT_DIRECTORY / "target/pomelo/lib/*"
ROCKETMQ_JARS = SOURCE_DIRECTORY / "target/dependency/*"
GRPC_JARS = SOURCE_DIRECTORY / "target/grpc-client/*"
ROCKETMQ_PORT_OFFSET = 2
RECOVERY_TIMEOUT_S = 45
DRAIN_IDLE_S = 8
REPLICATED_GROUPS = ("ordered", "batched", "filtered", "unordered", "rocketmq_ordered", "grpc_ordered")


def run_cli(*arguments):
    command = [PROJECT_DIRECTORY / "bin/pomelo", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"pomelo {arguments} exited with {result.returncode}: {result.stderr}")
    return result


def read_credential():
    """Returns the name, the secret and the authority's certificate from POMELO_CREDENTIALS, or None."""
    if path := os.environ.get("POMELO_CREDENTIALS"):
        text = Path(path).read_text()
        fields = dict(line.split("=", 1) for line in text.splitlines() if line.startswith(("name=", "secret=")))
        return fields["name"], fields["secret"], text[text.index("-----BEGIN"):]


def flip_bytes(directory, generator):
    """Flips one byte in a quarter of the files, and yields each path and offset. It skips the second copy of metadata
    files, because a node is documented to stop if both are damaged."""
    paths = sorted(Path(parent, name) for parent, _, names in os.walk(directory) for name in names if not name.endswith(".1"))
    for path in generator.sample(paths, len(paths) // 4):
        try:
            with open(path, "r+b", buffering=0) as file:
                offset = int(generator.random() * os.fstat(file.fileno()).st_size)
                if original := os.pread(file.fileno(), 1, offset):
                    os.pwrite(file.fileno(), bytes([original[0] ^ 0xFF]), offset)
                    yield path, offset
        except FileNotFoundError:
            continue  # A running node deleted the file.


def compile_clients(java_home, class_directory):
    subprocess.run([java_home / "bin/javac", "-proc:none", "-cp", f"{NATIVE_JARS}:{ROCKETMQ_JARS}:{GRPC_JARS}",
                    "-d", class_directory, *SOURCE_DIRECTORY.glob("*.java")], check=True)


def check_history(history_directory):
    """Runs the checker and its self-test concurrently, and returns the exit code."""
    processes = [subprocess.Popen([sys.executable, "-B", SOURCE_DIRECTORY / script, history_directory])
                 for script in ("checker.py", "mutations.py")]
    return int(any([process.wait() for process in processes]))


class Recorder:
    def __init__(self, addresses, directory, seed):
        self.seed, self.random = seed, random.Random(seed)
        self.servers = ",".join(f"{host}:{port}" for host, port in addresses)
        # The gRPC client accepts a list only of IP addresses.
        self.name_servers = ";".join(f"{socket.gethostbyname(host)}:{port + ROCKETMQ_PORT_OFFSET}" for host, port in addresses)
        self.directory = directory.resolve()
        self.history_directory = self.directory / "history"
        self.history_directory.mkdir(parents=True)
        self.fault_file = open(self.history_directory / "faults", "w", buffering=1)
        self.clients = {}
        self.member_ids = itertools.count()
        self.last_interruption_time = 0
        self.client_environment = dict(os.environ)
        if credential := read_credential():
            self.client_environment |= {"ACCESS_KEY": credential[0], "SECRET_KEY": credential[1]}

    def record_event(self, *fields):
        print(time.time_ns() // 1000, *fields, file=self.fault_file)

    def start_client(self, name, role, *arguments):
        prefix, jars, servers = (
            ("RocketMq", ROCKETMQ_JARS, self.name_servers) if "rocketmq" in name else
            ("Grpc", GRPC_JARS, self.name_servers) if "grpc" in name else ("Recording", NATIVE_JARS, self.servers))
        command = [self.java_home / "bin/java", "-Xmx768m", "-XX:ActiveProcessorCount=3",
                   f"-Duser.home={self.directory / name}", "-cp", f"{self.directory}/classes:{jars}",
                   prefix + role, servers, self.history_directory / name, *map(str, arguments)]
        with open(self.directory / f"{name}.log", "w") as log:
            # A process group that has a stopped member gets SIGHUP when it becomes orphaned.
            self.clients[name] = subprocess.Popen(
                command, stdout=log, stderr=log, env=self.client_environment, start_new_session=True)

    def start_consumer(self, group):
        self.start_client(f"consumer-{group}-{next(self.member_ids)}", "Consumer", group)

    def start_workload(self, java_home, duration_s, max_delay_ms):
        self.java_home = java_home
        compile_clients(java_home, self.directory / "classes")
        for topic in ("orders", "payments", "timers"):
            run_cli("topic", "create", topic, "--server", self.servers)
        run_cli("topic", "create", "invoices", "--transaction-order", "commit", "--server", self.servers)
        run_cli("consumer-group", "configure", "grpc_ordered", "--fifo", "--server", self.servers)
        for group in 2 * REPLICATED_GROUPS + (
                "ordered", "timing", "rocketmq_filtered", "rocketmq_timing", "grpc_filtered", "grpc_timing"):
            self.start_consumer(group)
        time.sleep(10)
        self.start_client("producer", "Producer", self.seed, duration_s, max_delay_ms)
        # The native producer waits for all open transactions, so it must finish last.
        for name in ("producer-rocketmq", "producer-grpc"):
            self.start_client(name, "Producer", self.seed, duration_s - 4, max_delay_ms)
        time.sleep(4)

    @contextlib.contextmanager
    def interrupt_consumer(self):
        """In two of three calls, a random member is paused or killed for the duration of the block."""
        member = self.random.choice([name for name in self.clients if name.startswith("consumer")
                                     and name.split("-")[1] in REPLICATED_GROUPS])
        member_signal = self.random.choice([signal.SIGKILL, signal.SIGSTOP, None])
        if member_signal:
            self.record_event("member", member, member_signal.name)
            self.clients[member].send_signal(member_signal)
        yield
        if member_signal == signal.SIGSTOP:
            self.record_event("member", member, "SIGCONT")
            self.clients[member].send_signal(signal.SIGCONT)
        elif member_signal == signal.SIGKILL:
            self.clients.pop(member).wait()
            self.start_consumer(member.split("-")[1])
        self.last_interruption_time = time.monotonic()

    def check_consumers_running(self):
        for name, process in self.clients.items():
            if name != "producer" and process.poll() is not None:
                raise RuntimeError(f"{name} exited with {process.returncode}")

    def wait_until_drained(self):
        previous_size, idle_seconds = 0, 0
        for _ in range(2 * RECOVERY_TIMEOUT_S):
            size = sum(path.stat().st_size for path in self.history_directory.glob("consumer-*"))
            previous_size, idle_seconds = size, idle_seconds + 1 if size == previous_size else 0
            # A killed RocketMQ member's queues are idle for 33 s, and then until the next rebalance, up to 20 s later.
            if idle_seconds >= DRAIN_IDLE_S and time.monotonic() > self.last_interruption_time + 55:
                return
            time.sleep(1)
        raise RuntimeError(f"deliveries continue {2 * RECOVERY_TIMEOUT_S} s after the load ended")

    def finish_workload(self):
        if exit_code := self.clients["producer"].wait(RECOVERY_TIMEOUT_S):
            raise RuntimeError(f"the producer exited with {exit_code}")
        self.start_consumer("dead")
        self.wait_until_drained()
        self.check_consumers_running()

    def stop_clients(self):
        for process in self.clients.values():
            process.kill()
            process.wait()
