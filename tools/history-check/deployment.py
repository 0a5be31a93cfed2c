"""Starts and stops the processes of one run: nodes, recording clients, HAProxy and the object store."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from network import Network

CLASS_PREFIXES = {"n": "Native", "r": "Remoting", "g": "Grpc"}
FAILED_START_EXIT_CODE = 75
PROXY_PORT = 9876
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
STORE_ENVIRONMENT = dict(AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="check-key",
                         AWS_SECRET_ACCESS_KEY="check-secret", MINIO_ROOT_USER="check-key", MINIO_ROOT_PASSWORD="check-secret",
                         MINIO_BROWSER="off", MINIO_UPDATE="off")


def wait_until(condition, timeout_s, description):
    deadline = time.time() + timeout_s
    while not (result := condition()):
        if time.time() > deadline:
            raise TimeoutError(f"timeout of {timeout_s} s for: {description}")
        time.sleep(0.05)
    return result


class Deployment:
    """Nodes are "nodeN", or "westN" in the second region. A client's name is its kind, p, c or l (lagging consumer), and a number."""

    def __init__(self, options):
        self.options = options
        self.work_directory = Path(options.work_directory)
        self.directory = self.work_directory / options.name
        initial_count = 3 * options.broker_groups
        self.member_count = initial_count + 3 * options.faults.count("add-group")
        first_region = [f"node{index}" for index in range(self.member_count + options.spares)]
        self.regions = [first_region, [f"west{index}" for index in range(initial_count)] if options.standby else []]
        self.unused_nodes = first_region[initial_count:self.member_count]
        self.nodes = [node for region in self.regions for node in region if node not in self.unused_nodes]
        self.seed_nodes = first_region[:initial_count] + self.regions[1]
        self.groups = options.consumer_groups.split(",")
        self.producers = [f"{kind}p0" for kind in options.producer_kinds]
        self.consumers = [f"{kind}c{index}" for kind in "nrg" for index in range(options.consumer_count) if self.list_groups(kind + "c")]
        self.lagging_consumers = [f"{kind}l0" for kind in "nrg" if self.list_groups(kind + "l")]
        self.clients = self.producers + self.consumers
        self.old_nodes = set(self.nodes + self.unused_nodes) if options.old_release else set()
        self.is_old_command = options.old_release
        self.processes, self.start_counts = {}, {}
        shutil.rmtree(self.directory, ignore_errors=True)
        for name in ("history", "ledger"):
            (self.directory / name).mkdir(parents=True)
        self.network = Network(first_region + self.regions[1] + self.clients + self.lagging_consumers + ["proxy", "store", "operator"])

    def list_groups(self, client):
        return [group for group in self.groups if group[0] == client[0] and ("lagging" in group) == (client[1] == "l")]

    def list_addresses(self, nodes):
        return ",".join(f"{self.network.get_host(node)}:7400" for node in nodes)

    def list_servers(self, kind):
        if kind == "n":
            return self.list_addresses(self.nodes)
        if self.options.proxy:
            return ";".join(f"{self.network.get_host('proxy')}:{PROXY_PORT + int(node[4:])}" for node in self.seed_nodes)
        return ";".join(f"{self.network.get_host(node)}:7402" for node in self.seed_nodes)

    def get_program(self, is_old):
        return self.work_directory / ("old" if is_old else "current") / "bin/pomelo"

    def record_event(self, **fields):
        fields["time"] = time.time()
        with open(self.directory / "events.jsonl", "a") as output:
            output.write(json.dumps(fields) + "\n")

    def run_command(self, *arguments, nodes=None):
        """Runs the command line against `nodes`, and appends its output to commands.log."""
        start_time = time.time()
        result = subprocess.run([self.get_program(self.is_old_command), *arguments, "--server", self.list_addresses(nodes or self.nodes)],
                                capture_output=True, text=True, timeout=400, cwd=self.directory, group=self.network.get_group_id("operator"))
        result.stderr = re.sub(r".*MacAddressUtil.*\n", "", result.stderr)
        if arguments[:2] != ("cluster", "status"):
            with open(self.directory / "commands.log", "a") as log:
                log.write(f"## {start_time:.1f} +{time.time() - start_time:.1f} s, exit code {result.returncode}: {' '.join(arguments)}\n"
                          f"{result.stdout}{result.stderr}")
        return result

    def require_success(self, *arguments, nodes=None):
        if (result := self.run_command(*arguments, nodes=nodes)).returncode:
            raise RuntimeError(f"{' '.join(arguments)}: {result.stdout}{result.stderr}")
        return result.stdout

    def fetch_members(self):
        """Returns the primary region's nodes by broker group id."""
        names = {self.list_addresses([node]): node for node in self.nodes}
        members = {}
        for node in json.loads(self.require_success("cluster", "status", "--output", "json"))["nodes"]:
            if node["group_id"] is not None and node["address"] in names:
                members.setdefault(node["group_id"], []).append(names[node["address"]])
        return members

    def fetch_page(self, node, path):
        try:
            return HTTP_CLIENT.open(f"http://{self.network.get_host(node)}:7403/{path}", timeout=2).read().decode() or "empty"
        except OSError:
            return ""

    def count_log_lines(self, marker):
        return sum((self.directory / node / "output.log").read_text().count(marker) for node in self.nodes)

    def record_coverage(self):
        """Records evidence of the features that only a high load reaches."""
        pages = "".join(self.fetch_page(node, "metrics") for node in self.nodes)
        archived_bytes = max(map(float, re.findall(r"^pomelo_archived_bytes\S* (\S+)", pages, re.M)), default=0)
        read_bytes = sum(map(float, re.findall(r'^pomelo_object_store_bytes_total\S*method="get"\S* (\S+)', pages, re.M)))
        thread_names = "".join(subprocess.run(["ps", "-L", "-o", "comm=", "-p", str(self.processes[node].pid)], capture_output=True, text=True).stdout
                               for node in self.nodes)
        self.record_event(type="coverage", values={"archived MiB": int(archived_bytes) >> 20, "MiB read from the store": int(read_bytes) >> 20,
                                                   "sender threads": thread_names.count("peer-sender")})

    def build_node_command(self, name, home, environment):
        options, node_id = self.options, int(name[4:])
        command = [self.get_program(name in self.old_nodes), "server", "--node-id", str(node_id), "--data-directory", home / "data",
                   "--witness-directory", home / "witness", "--listen-host", self.network.get_host(name), "--thread-count", "1",
                   "--memory-budget", options.memory_budget, "--disk-budget", options.disk_budget]
        if node_id >= self.member_count:
            command += ["--group-id", "none"]
        if options.proxy:
            command += ["--rocketmq-proxy", f"{self.network.get_host('proxy')}:{PROXY_PORT}"]
        if options.object_store:
            command += ["--object-store", "s3://pomelo/check", "--object-store-endpoint", f"http://{self.network.get_host('store')}:9000"]
        if "skew" in options.faults:
            if not (home / "skew").exists():
                self.set_skew(name, "+0")
            environment.update(LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME_CACHE_DURATION="1",
                               FAKETIME_TIMESTAMP_FILE=str(home / "skew"), FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        if "steal" in options.faults:
            # In its own mount namespace, the node reads its CPU statistics from a file of this run.
            if not (home / "stat").exists():
                (home / "stat").write_text("cpu 0 0 0 0 0 0 0 0\n")
            command = ["unshare", "--mount", "sh", "-c", 'mount --bind stat /proc/stat && exec "$@"', "sh", *command]
        return command

    def build_client_command(self, name, home):
        kind, is_producer = name[0], name in self.producers
        libraries = {"n": "old/lib" if self.is_old_command else "current/lib", "r": "lib/remoting", "g": "lib/grpc"}[kind]
        command = [Path(os.environ["JAVA_HOME"]) / "bin/java", "-Xmx500m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
                   "-XX:ActiveProcessorCount=4", "-XX:-UsePerfData", f"-Duser.home={home}", "-Djava.net.preferIPv4Stack=true",
                   "-cp", f"{self.work_directory}/classes:{self.work_directory}/{libraries}/*",
                   CLASS_PREFIXES[kind] + ("Producer" if is_producer else "Consumer"), self.list_servers(kind), self.directory,
                   f"{name}_{self.start_counts[name]}"]
        return command + ([str(self.options.rate), str(self.options.bulk_body_size)] if is_producer else [",".join(self.list_groups(name))])

    def build_proxy_command(self, home):
        """Uses the configuration that `cluster init` writes for the same addresses."""
        (home / "hosts.txt").write_text("".join(self.network.get_host(node) + "\n" for node in self.regions[0]))
        subprocess.run([self.get_program(False), "cluster", "init", "--insecure", "--hosts", home / "hosts.txt", "--directory", home / "cluster",
                        "--spares", str(self.options.spares), "--rocketmq-proxy", f"{self.network.get_host('proxy')}:{PROXY_PORT}"],
                       check=True, capture_output=True)
        return ["haproxy", "-db", "-f", home / "cluster/haproxy.cfg"]

    def start_process(self, name):
        self.start_counts[name] = self.start_counts.get(name, 0) + 1
        environment = dict(os.environ, **STORE_ENVIRONMENT)
        home = self.directory / name
        home.mkdir(exist_ok=True)
        if name in self.nodes:
            command = self.build_node_command(name, home, environment)
        elif name == "proxy":
            command = self.build_proxy_command(home)
        elif name == "store":
            (home / "data/pomelo").mkdir(parents=True, exist_ok=True)
            command = ["minio", "server", "--quiet", "--address", f"{self.network.get_host(name)}:9000", "--certs-dir", home / "certificates", home / "data"]
        else:
            command = self.build_client_command(name, home)
        with open(home / "output.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, env=environment, stdout=log, stderr=log, cwd=home, group=self.network.get_group_id(name))

    def start_nodes(self, names):
        for name in names:
            self.start_process(name)
        self.wait_for_nodes(names, "healthz")

    def wait_for_nodes(self, names, path):
        def is_answering():
            self.restart_exited_processes()
            return all(self.fetch_page(node, path) for node in names)
        wait_until(is_answering, 120, f"/{path} of {names}")

    def start_clients(self, names):
        for name in names:
            self.start_process(name)
            time.sleep(0.5)
        self.wait_for_clients(names)

    def wait_for_clients(self, names):
        def has_started(name):
            self.restart_exited_processes()
            path = self.directory / "history" / f"{name}_{self.start_counts[name]}"
            return path.exists() and "\tstarted" in path.read_text()
        wait_until(lambda: all(map(has_started, names)), 120, f"the start of {names}")

    def set_skew(self, node, offset):
        (self.directory / node / "skew.new").write_text(offset + "\n")
        os.replace(self.directory / node / "skew.new", self.directory / node / "skew")

    def stop_processes(self, names, signal_number=signal.SIGKILL):
        processes = {name: self.processes.pop(name) for name in names}
        for process in processes.values():
            process.send_signal(signal_number)
        for name, process in processes.items():
            try:
                process.wait(80)
            except subprocess.TimeoutExpired:
                self.record_event(type="process_failure", description=f"{name} did not exit within 80 s of SIGTERM")
                process.kill()
                process.wait()

    def restart_exited_processes(self):
        for name, process in list(self.processes.items()):
            if process.poll() is not None:
                if process.returncode != FAILED_START_EXIT_CODE:
                    self.record_event(type="process_failure", description=f"{name} exited with {process.returncode}")
                self.start_process(name)

    def start_cluster(self):
        if self.options.object_store:
            self.start_process("store")
        self.start_nodes(self.nodes)
        self.require_success("cluster", "bootstrap", nodes=[node for node in self.regions[0] if node in self.nodes])
        if self.options.standby:
            self.require_success("cluster", "standby", "add", "--nodes", self.list_addresses(self.regions[1]), nodes=self.regions[0])
        if self.options.proxy:
            self.start_process("proxy")
        if self.options.spares:
            self.require_success("cluster", "config", "set", "replacement-delay=6s", "max-missing-percent=50")
        for topic in ("orders", "timers", "bulk"):
            self.require_success("topic", "create", topic)
        for group in self.groups:
            if "fifo" in group:
                self.require_success("consumer-group", "configure", group, "--fifo")

    def verify_storage(self):
        self.stop_processes(list(self.processes))
        for node in self.nodes:
            result = subprocess.run([self.get_program(False), "storage", "verify", self.directory / node / "data"], capture_output=True, text=True)
            if result.returncode and (self.directory / node / "data/broker").exists():
                self.record_event(type="process_failure", description=f"storage verify of {node}: {(result.stdout + result.stderr)[-600:]}")

    def release_resources(self):
        self.stop_processes(list(self.processes))
        for path in self.directory.glob("*/data"):
            shutil.rmtree(path)
