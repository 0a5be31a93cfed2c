"""Gives each process its own loopback address in the current, empty network namespace, and drops packets between them."""
import subprocess
from pathlib import Path

FIRST_GROUP_ID = 50000


class Network:
    def __init__(self, names):
        """Each process has its own Unix group id, which source NAT maps to its address."""
        self.host_numbers = {name: 10 + index for index, name in enumerate(names)}
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        rules = "".join(f"meta skgid {self.get_group_id(name)} snat to {self.get_host(name)};" for name in names)
        self.run_nft(f"""table ip faults {{
            set blocked {{ type ipv4_addr . ipv4_addr; }}
            set lossy {{ type ipv4_addr . ipv4_addr; }}
            chain source {{ type nat hook postrouting priority 100; {rules} }}
            chain receive {{ type filter hook input priority 0;
                ct direction original ct reply ip daddr . ct original ip daddr @blocked drop;
                ct direction reply ct original ip daddr . ct reply ip daddr @blocked drop;
                ct reply ip daddr . ct original ip daddr @lossy numgen random mod 100 < 3 drop; }}
        }}""")
        Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")

    def get_host(self, name):
        return f"127.0.0.{self.host_numbers[name]}"

    def get_group_id(self, name):
        return FIRST_GROUP_ID + self.host_numbers[name]

    def drop_packets(self, sources, destinations, is_bidirectional=True, set_name="blocked"):
        """The set "lossy" drops 3% of the packets, and "blocked" all."""
        pairs = {(source, destination) for source in sources for destination in destinations if source != destination}
        if is_bidirectional:
            pairs |= {pair[::-1] for pair in pairs}
        if pairs:
            self.run_nft(f"add element ip faults {set_name} {{ {','.join(' . '.join(map(self.get_host, pair)) for pair in pairs)} }}")

    def restore_links(self):
        self.run_nft("flush set ip faults blocked\nflush set ip faults lossy")

    @staticmethod
    def run_nft(script):
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
