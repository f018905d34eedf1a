"""A node on a host of `testbed exec`, and the faults that it can have. Each fault is a context manager."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

ADMIN_KEY = "key-of-a-test-cluster"
# Rules for the packets that a node receives from and sends to other nodes. Its clients are unaffected.
PACKET_RULES = {
    "cut-off": ("drop", "drop"),
    "inbound-loss": ("drop", "accept"),
    "outbound-loss": ("accept", "drop"),
    "random-loss": ("numgen random mod 5 == 0 drop", "accept"),
    "large-packet-loss": ("meta length > 1300 drop", "accept"),
    "datagram-loss": ("meta l4proto udp drop", "accept"),
    "connection-resets": ("meta l4proto tcp numgen random mod 20 == 0 reject with tcp reset", "accept"),
    "slow-link": ("limit rate over 100 kbytes/second drop", "accept"),
}


class Node:
    def __init__(self, host, binary, log_directory):
        self.name, self.binary, self.arguments = host, binary, []
        self.prefix = ["nsenter", f"--net={os.environ['TESTBED_DIR']}/{host}.net"]
        self.directory = Path(os.environ["TESTBED_DIR"], host)
        self.log_path = log_directory / f"{host}.log"
        addresses = json.loads(subprocess.check_output([*self.prefix, "ip", "-j", "-4", "address", "show", "eth0"]))
        self.ip_address = addresses[0]["addr_info"][0]["local"]
        self.address = f"{self.ip_address}:7180"
        self.process = None
        self.halts = []

    def start_process(self):
        self.directory.mkdir(mode=0o700, exist_ok=True)
        (self.directory / "admin-key").write_text(ADMIN_KEY)
        command = [*self.prefix, self.binary, "up", f"--data-dir={self.directory}", f"--name={self.name}"]
        command += [f"--api-listen={self.address}", *self.arguments]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def run_command(self, *arguments):
        """Returns whether the command succeeded."""
        command = [*self.prefix, self.binary, *arguments, f"--data-dir={self.directory}"]
        with self.log_path.open("a") as log:
            return subprocess.run(command, stdout=log, stderr=log, timeout=300, check=False).returncode == 0

    @contextmanager
    def record_halt(self):
        halt = {"type": "halt", "name": self.name, "nodes": [self.address], "start_time": time.time()}
        yield
        self.halts.append(halt | {"end_time": time.time()})

    @contextmanager
    def end_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait(30)
        with self.record_halt():
            yield
        self.start_process()

    @contextmanager
    def freeze_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)
        with self.record_halt():
            yield
        self.process.send_signal(signal.SIGCONT)

    @contextmanager
    def freeze_repeatedly(self, generator):
        for _ in range(4):
            with self.freeze_process():
                time.sleep(generator.uniform(0.3, 5))
            time.sleep(generator.uniform(0.1, 1))
        yield

    @contextmanager
    def filter_packets(self, kind, peers):
        addresses = ", ".join(peer.ip_address for peer in peers)
        input_rule, output_rule = PACKET_RULES[kind]
        script = f"""table ip fault {{
            chain input {{ type filter hook input priority 0; ip saddr {{ {addresses} }} {input_rule}; }}
            chain output {{ type filter hook output priority 0; ip daddr {{ {addresses} }} {output_rule}; }}
        }}"""
        subprocess.run([*self.prefix, "nft", "--file", "-"], input=script, text=True, check=True)
        yield
        subprocess.run([*self.prefix, "nft", "delete table ip fault"], check=True)

    def save_disk(self):
        shutil.rmtree(f"{self.directory}.old", ignore_errors=True)
        with self.freeze_process():
            subprocess.run(["cp", "-a", self.directory, f"{self.directory}.old"], check=True)

    @contextmanager
    def restore_old_disk(self):
        with self.end_process():
            shutil.rmtree(self.directory)
            os.rename(f"{self.directory}.old", self.directory)
            yield

    @contextmanager
    def erase_disk(self):
        with self.end_process():
            shutil.rmtree(self.directory)
            self.name += "x"
            yield

    @contextmanager
    def corrupt_pages(self, generator):
        with self.end_process():
            paths = sorted(self.directory.glob("pages/*/*"), key=os.path.getmtime)[-100:]
            for path in generator.sample(paths, len(paths) // 3):
                data = path.read_bytes() or b"\0"
                index = generator.randrange(len(data))
                flipped = data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]
                path.write_bytes(generator.choice([flipped, data[:index], generator.choice(paths).read_bytes()]))
            yield

    @contextmanager
    def apply_command(self, command, undo_command):
        self.run_command(*command.split())
        yield
        self.run_command(*undo_command.split())
