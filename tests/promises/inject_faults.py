"""Starts a node on each other host of `testbed exec`, and injects overlapping faults while `record.py` records."""

import argparse
import os
import random
import re
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from client import CHAT, fetch_json, record_request
from model_changes import ModelChanges
from nodes import ADMIN_KEY, PACKET_RULES, Node
from record import KEY_LIFETIME_SECONDS, Recorder, add_load_options
from traffic import generate_text

RECOVERY_TIMEOUT_SECONDS = 90
FIXED_OVERHEAD_BYTES = 64 << 20
PLANNED_KINDS = ["drain", "sessions"]
# With a second fault, these can leave no majority of voters that have their disks.
SOLITARY_KINDS = [*PLANNED_KINDS, "empty-disk", "kill-all"]
# The first two could lose the only copy of a model that has just been selected, and the third needs two sessions.
MODEL_CHANGE_EXCLUSIONS = ["old-disk", "empty-disk", "sessions"]
PROBE_TOKENS = 256


class FaultRun:
    def __init__(self, options):
        self.options, self.generator = options, random.Random(options.seed)
        hosts = sorted(path.stem for path in Path(os.environ["TESTBED_DIR"]).glob("*.net") if path.stem != "client")
        self.nodes = [Node(host, options.binary, Path(options.output.name).parent) for host in hosts]
        self.recorder = Recorder(options.output, [node.address for node in self.nodes], ADMIN_KEY)

    def start_nodes(self):
        options, creator = self.options, self.nodes[0]
        creator.arguments = [f"--model={options.model}", f"--memory={options.memory}", "--threads=1"]
        creator.arguments += ["--new", f"--sessions={options.sessions}", f"--context={options.context}"]
        creator.start_process()
        wait_until(lambda: fetch_json(creator.address, ADMIN_KEY, "/cluster/status")[1].get("model"))
        join_code = subprocess.check_output([options.binary, "invite", f"--data-dir={creator.directory}"], text=True)
        creator.arguments[3:] = [f"--join={join_code}"]
        for node in self.nodes[1:]:
            thread_count = self.generator.randint(1, 2)
            node.arguments = [f"--join={join_code}", f"--memory={options.memory}", f"--threads={thread_count}"]
            node.start_process()

    def fetch_recovered_status(self):
        """Returns None unless all nodes agree, and have every slot or blame repeated failures."""
        for node in self.nodes:
            if node.process.poll() is not None:
                raise RuntimeError(f"{node.name} exited with status {node.process.returncode}")
        statuses = [fetch_json(node.address, ADMIN_KEY, "/cluster/status")[1] for node in self.nodes]
        if not all(status.get("state") == "serving" and status["leader"] for status in statuses):
            return None
        status = statuses[0]
        slot_count = sum(chain["slot_count"] for chain in status["chains"] if chain["state"] == "serving")
        status["lacks_slots"] = slot_count < self.options.sessions
        is_agreed = len({(each["epoch"], each["leader"]) for each in statuses}) == 1
        is_explained = not status["lacks_slots"] or "repeatedly" in status["explanation"]
        return status if is_agreed and is_explained and not status["pending_chains"] else None

    def send_probe(self, node, text, key=ADMIN_KEY, cache_salt="", **fields):
        body = {"messages": [{"role": "user", "content": text}], "seed": 1, "max_tokens": 2, "stream": False}
        body |= {"cache_salt": cache_salt} if cache_salt else {}
        record = record_request(node.address, key, CHAT, body)
        self.recorder.write_event(record | fields)
        return record["outcome"] == "completed"

    def check_memory(self):
        for node in self.nodes:
            text = Path(f"/proc/{node.process.pid}/status").read_text()
            byte_count = 1024 * int(re.search(r"RssAnon:\s*(\d+)", text)[1])
            if byte_count > self.options.memory + FIXED_OVERHEAD_BYTES:
                self.recorder.write_event({"type": "violation", "message": f"{node.name} uses {byte_count} bytes"})

    @contextmanager
    def kill_all_nodes(self):
        with ExitStack() as stack:
            for node in self.nodes:
                node.process.kill()
            for node in self.nodes:
                stack.enter_context(node.end_process())
            yield

    def list_faults(self, node):
        generator, session_count = self.generator, self.options.sessions
        peers = [peer for peer in self.nodes if peer is not node]
        peers = generator.sample(peers, generator.choice([2, len(peers), len(peers)]))
        set_sessions = "model set --sessions={}".format
        return {kind: partial(node.filter_packets, kind, peers) for kind in PACKET_RULES} | {
            "kill": node.end_process,
            "terminate": partial(node.end_process, signal.SIGTERM),
            "freeze": node.freeze_process,
            "repeated-freezes": partial(node.freeze_repeatedly, generator),
            "corrupt-pages": partial(node.corrupt_pages, generator),
            "old-disk": node.restore_old_disk,
            "empty-disk": node.erase_disk,
            "kill-all": self.kill_all_nodes,
            "pause": partial(node.apply_command, "pause", "resume"),
            "drain": partial(node.apply_command, "drain", "resume"),
            "sessions": partial(node.apply_command, set_sessions(session_count - 1), set_sessions(session_count)),
        }

    def draw_faults(self, status):
        """Returns one or two of (kind, node, context manager). Stages and the leader are the likelier targets."""
        names = [status["leader"], *(stage["node"] for chain in status["chains"] for stage in chain["stages"])]
        candidates, faults = list(self.nodes), []
        fault_count = self.generator.choice([1, 2])
        for _ in range(fault_count):
            [node] = self.generator.choices(candidates, [1 + 3 * names.count(node.name) for node in candidates])
            candidates.remove(node)
            choices = self.list_faults(node)
            excluded_kinds = SOLITARY_KINDS * (fault_count - 1) + [kind for kind, _, _ in faults]
            excluded_kinds += MODEL_CHANGE_EXCLUSIONS * self.options.model_changes
            kind = self.generator.choice([kind for kind in choices if kind not in excluded_kinds])
            faults.append((kind, node, choices[kind]()))
        return faults

    def run_round(self, before):
        faults = self.draw_faults(before)
        kinds = [kind for kind, _, _ in faults]
        text = generate_text(self.generator, PROBE_TOKENS)
        self.send_probe(self.nodes[0], text)
        # Pages are synced within 2 s.
        time.sleep(self.generator.uniform(2, 4))
        self.check_memory()
        event = {"type": "fault", "kinds": kinds, "names": [node.name for _, node, _ in faults]}
        event |= {"is_planned": kinds[0] in PLANNED_KINDS, "start_time": time.time()}
        print(event, flush=True)
        if "old-disk" in kinds:
            faults[kinds.index("old-disk")][1].save_disk()
            time.sleep(KEY_LIFETIME_SECONDS)
        with ExitStack() as stack:
            for _, _, fault in faults:
                stack.enter_context(fault)
                time.sleep(self.generator.choice([0.1, 0.5, 1, 2, 3, 6, 8, 14, 45]) / len(faults))
        after = wait_until(self.fetch_recovered_status)
        event["end_time"] = time.time()
        self.recorder.write_event(event | {"epoch": after["epoch"], "lacks_slots": after["lacks_slots"]})
        keeps_pages = not {"corrupt-pages", "empty-disk"} & set(kinds) and after["epoch"] == before["epoch"]
        node = self.generator.choice(self.nodes)
        if keeps_pages and len(before["chains"]) == 1:
            self.send_probe(node, text, expected_cached_tokens=[PROBE_TOKENS, 2 * PROBE_TOKENS])
        # A request that a fault interrupts may find its own pages, so its count cannot show a hit in another scope.
        self.send_probe(node, text, cache_salt=str(event["end_time"]), expected_cached_tokens=[0, 0])
        self.send_probe(node, text, key=self.probe_key, expected_cached_tokens=[0, 0])
        if self.generator.random() < 0.15 and node.run_command("cache", "clear"):
            time.sleep(2)
            self.send_probe(node, text, expected_cached_tokens=[0, 0])
        self.send_probe(faults[0][1], text)
        return wait_until(self.fetch_recovered_status)

    def run_rounds(self):
        try:
            self.start_nodes()
            status = wait_until(self.fetch_recovered_status)
            _, self.probe_key = self.recorder.create_key()
            changes = ModelChanges(self.options, self.nodes[0], self.recorder)
            if self.options.model_changes:
                changes.start_changes()
            self.recorder.start_load(self.options)
            deadline = time.time() + self.options.duration
            while time.time() < deadline:
                if self.options.model_changes:
                    changes.change_model()
                    status = wait_until(self.fetch_recovered_status)
                status = self.run_round(status)
            self.recorder.stop_load()
        finally:
            for node in self.nodes:
                for halt in node.halts:
                    self.recorder.write_event(halt)
                if node.process:
                    node.process.kill()


def wait_until(get_result):
    deadline = time.time() + RECOVERY_TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.time() > deadline:
            raise TimeoutError(f"the cluster is not ready after {RECOVERY_TIMEOUT_SECONDS} s")
        time.sleep(0.25)
    return result


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="the layerpool executable")
    parser.add_argument("--model", default="synthetic:sparse")
    parser.add_argument("--sessions", type=int, default=4)
    parser.add_argument("--memory", type=int, default=110_000_000, metavar="BYTES", help="each node's budget")
    parser.add_argument("--duration", type=float, default=600, metavar="SECONDS")
    parser.add_argument("--model-changes", action="store_true", help="select another model before each fault")
    add_load_options(parser)
    # `testbed exec` pins this process to one host's core, and the nodes would inherit that.
    os.sched_setaffinity(0, os.sched_getaffinity(os.getppid()))
    FaultRun(parser.parse_args()).run_rounds()
