"""Changes the default model's depth and context under load, beside a draft model and an added model."""

import itertools
import subprocess
import time

from client import CHAT, fetch_json, record_request
from nodes import ADMIN_KEY

# The layer and session counts of the default model, in turn. Twelve sessions run as replicas.
SELECTIONS = [(12, 1), (20, 1), (8, 12)]
ADDED_LAYER_COUNT = 4
# Covers two of the periods for which requests must queue.
DEMAND_TIMEOUT_SECONDS = 50


class ModelChanges:
    """Each model gets its own context, by which `check.py` finds the model of a chain."""

    def __init__(self, options, node, recorder):
        self.options, self.node, self.recorder = options, node, recorder
        self.selections, self.model_indexes = itertools.cycle(SELECTIONS), itertools.count(1)

    def start_changes(self):
        model = fetch_json(self.node.address, ADMIN_KEY, "/cluster/status")[1]["model"]
        self.record_model(self.options.model, model["layer_count"], self.options.context)
        self.record_command(None, self.options.context, 0)
        self.select_model()
        self.run_model_command(ADDED_LAYER_COUNT, "add", "--name=added", name="added")
        self.recorder.start_thread(self.run_added_user)

    def change_model(self):
        """Runs directly after chains were added for the queue, unless penalties keep the spares out."""
        deadline = time.time() + DEMAND_TIMEOUT_SECONDS
        while (chain_count := self.count_serving_chains()) < 2 and time.time() < deadline:
            time.sleep(0.25)
        print(f"changing the model of {chain_count} chains", flush=True)
        start_time = time.time()
        self.select_model()
        self.recorder.write_event({"type": "model_change", "start_time": start_time, "end_time": time.time()})

    def count_serving_chains(self):
        status = fetch_json(self.node.address, ADMIN_KEY, "/cluster/status")[1]
        return sum(chain["state"] == "serving" for chain in status.get("chains", []))

    def select_model(self):
        layer_count, self.options.sessions = next(self.selections)
        arguments = [f"--sessions={self.options.sessions}", "--draft=synthetic:sparse,layers=2"]
        self.run_model_command(layer_count, "set", *arguments)

    def run_model_command(self, layer_count, *arguments, name=None):
        index = next(self.model_indexes)
        context = self.options.context + index + index % 2 * self.options.context // 2
        path = str(self.node.log_path.with_name(f"model-{index}.gguf").resolve())
        command = [self.options.binary, "model", "synth", "sparse", f"--layers={layer_count}", f"--seed={index}"]
        subprocess.run([*command, "--output", path], check=True, stdout=subprocess.DEVNULL)
        self.record_model(path, layer_count, context)
        start_time = time.time()
        if not self.node.run_command("model", *arguments, path, f"--context={context}"):
            raise RuntimeError(f"`model {arguments[0]}` failed for {path}")
        self.record_command(name, context, start_time)

    def record_command(self, name: str | None, context: int, start_time: float) -> None:
        """`name` is None for the default model."""
        event = {"type": "model_command", "name": name, "context": context}
        self.recorder.write_event(event | {"start_time": start_time, "end_time": time.time()})

    def record_model(self, source, layer_count, context):
        self.recorder.write_event({"type": "model", "source": source, "layer_count": layer_count, "context": context})

    def run_added_user(self):
        body = {"model": "added", "messages": [{"role": "user", "content": "x"}], "max_tokens": 100, "stream": True}
        for seed, node in enumerate(itertools.cycle(self.recorder.nodes)):
            if self.recorder.stop_event.wait(1):
                return
            self.recorder.write_event(record_request(node, ADMIN_KEY, CHAT, body | {"seed": seed}))
