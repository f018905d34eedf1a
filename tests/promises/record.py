"""Records what clients send to a cluster and get back, for `check.py`. It shares no code with the testbed."""

import argparse
import json
import random
import threading
import time
import traceback

from client import CHAT, fetch_json, record_request
from traffic import Conversation, render_messages

POLL_SECONDS = 0.25
RETRY_DELAY_SECONDS = 1
KEY_LIFETIME_SECONDS = 25


class Recorder:
    """Writes one JSON line for each event. `nodes` are addresses, all of which accept `admin_key`."""

    def __init__(self, output, nodes, admin_key):
        self.output, self.nodes, self.admin_key = output, nodes, admin_key
        self.lock, self.stop_event = threading.Lock(), threading.Event()
        self.threads, self.revoked_keys = [], []

    def write_event(self, event):
        with self.lock:
            print(json.dumps({"time": time.time()} | event), file=self.output, flush=True)

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.write_event({"type": "violation", "message": traceback.format_exc()})
                raise

        self.threads.append(threading.Thread(target=run_function, daemon=True))
        self.threads[-1].start()

    def start_load(self, options):
        for node in self.nodes:
            self.start_thread(self.observe_node, node)
            self.start_thread(self.probe_revoked_keys, node)
        # The first two users share a key.
        keys = [self.create_key() for _ in range(max(1, options.users - 1))]
        for index in range(options.users):
            generator = random.Random(f"{options.seed}-{index}")
            self.start_thread(self.run_user, Conversation(generator, options.context), *keys[max(0, index - 1)])
        self.start_thread(self.rotate_keys)

    def stop_load(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def create_key(self):
        """Returns its name and its secret."""
        for _ in range(300):
            name, node = f"user-{time.time_ns()}", random.choice(self.nodes)
            status, reply = fetch_json(node, self.admin_key, "/admin/keys", {"name": name})
            if status == 200:
                return name, reply["key"]
            time.sleep(RETRY_DELAY_SECONDS)
        raise RuntimeError(f"cannot create a key: status {status}, {reply}")

    def run_user(self, conversation, key_name, key):
        generator = conversation.generator
        while not self.stop_event.wait(generator.uniform(0.1, 0.5)):
            path, body, constrained_field = conversation.build_next_request()
            fields = {"scope": [key_name, conversation.label], "constrained_field": constrained_field}
            fields["prompt"] = render_messages(conversation.messages, "\1", "\2")
            cancel_length = generator.randrange(40) if generator.random() < 0.1 else None
            for attempt_index in range(5):
                record = record_request(generator.choice(self.nodes), key, path, body, cancel_length)
                self.write_event(record | fields | {"attempt_index": attempt_index})
                if record["outcome"] in ("completed", "cancelled") or self.stop_event.wait(RETRY_DELAY_SECONDS):
                    break
            conversation.add_answer(record["text"])

    def rotate_keys(self):
        while not self.stop_event.is_set():
            name, key = self.create_key()
            if self.stop_event.wait(KEY_LIFETIME_SECONDS):
                return
            command = {"command": "revoke_key", "key": name}
            status, reply = fetch_json(random.choice(self.nodes), self.admin_key, "/admin/command", command)
            if status == 200 and "Warning" not in reply["message"]:
                self.revoked_keys.append((name, key))

    def probe_revoked_keys(self, node):
        """Records each change in the node's response to one of the latest revoked keys."""
        statuses = {}
        chat = {"messages": [{"role": "user", "content": "x"}], "max_tokens": 1}
        while not self.stop_event.wait(POLL_SECONDS / 10):
            for name, key in random.sample(self.revoked_keys[-4:], bool(self.revoked_keys)):
                path, body = random.choice([("/v1/models", None), (CHAT, chat)])
                status = fetch_json(node, key, path, body)[0]
                if status in (200, 401) and statuses.get(name) != status:
                    statuses[name] = status
                    self.write_event({"type": "key", "node": node, "name": name, "path": path, "status": status})

    def fetch_listing(self, node, epoch):
        """Returns `epoch` and the ids of all chains that its plan lists, which are empty if the node has no answer."""
        code, plan = fetch_json(node, self.admin_key, f"/cluster/plans/{epoch}", timeout=2)
        return [epoch, sorted(chain["id"] for chain in plan["chains"]) if code == 200 else []]

    def observe_node(self, node):
        previous, known_epochs = None, set()
        while not self.stop_event.wait(POLL_SECONDS):
            start_time = time.time()
            replies = [fetch_json(node, self.admin_key, f"/cluster/{name}", timeout=2) for name in ("status", "plans")]
            if any(code != 200 for code, _ in replies):
                self.write_event({"type": "outage", "nodes": [node], "start_time": start_time, "end_time": time.time()})
                continue
            (_, status), (_, plans) = replies
            current = {name: status[name] for name in ("epoch", "state", "explanation", "leader")}
            current["budgets"] = {member["name"]: member["budget_bytes"] for member in status["members"]}
            plans = [plan for plan in plans if plan in plans[-3:] or plan["epoch"] not in known_epochs]
            known_epochs.update(plan["epoch"] for plan in plans)
            current["plans"] = [[plan["epoch"], [list_stages(chain) for chain in plan["chains"]]] for plan in plans]
            chains = status["chains"] + status["pending_chains"] + [chain for plan in plans for chain in plan["chains"]]
            current["chains"] = {chain["id"]: list_stages(chain) for chain in chains}
            current["contexts"] = {chain["id"]: chain["context_tokens"] for chain in chains}
            current["listings"] = [self.fetch_listing(node, plan["epoch"]) for plan in plans]
            if current != previous:
                self.write_event({"type": "status", "node": node} | current)
            previous = current


def list_stages(chain):
    """Each stage is its node, first layer, layer count, assigned bytes, and the start and end of its share."""
    sizes = ("weight_bytes", "cache_bytes", "scratch_bytes")
    return [
        [stage["node"], stage["first_layer"], stage["layer_count"], sum(stage[name] for name in sizes)]
        + [stage["share"]["start"], stage["share"]["end"]]
        for stage in chain["stages"]
    ]


def add_load_options(parser):
    parser.add_argument("--output", type=argparse.FileType("w"), required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--users", type=int, default=6)
    parser.add_argument("--context", type=int, default=2048, help="the most tokens in a request; at least 1,500")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--admin-key", required=True)
    parser.add_argument("--duration", type=float, required=True, metavar="SECONDS")
    add_load_options(parser)
    options = parser.parse_args()
    recorder = Recorder(options.output, options.nodes, options.admin_key)
    recorder.start_load(options)
    time.sleep(options.duration)
    recorder.stop_load()
