"""Nodes and references that a test starts on loopback."""

import contextlib
import fcntl
import json
import os
import select
import signal
import subprocess
import time
import urllib.request

import anthropic
import openai
import pytest

LAYERPOOL = os.environ["LAYERPOOL"]
TIMEOUT_SECONDS = 90


def is_every_loss_covered(coverage):
    """Until the copies are complete, the stage may have the only shards."""
    return bool(coverage) and all(loss["slot_count"] and not loss["missing_bytes"] for loss in coverage)


def wait_until(get_result):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            if result := get_result():
                return result
        time.sleep(0.1)
    raise TimeoutError(f"no result after {TIMEOUT_SECONDS} s")


@contextlib.contextmanager
def block_file_opens(path):
    """A write lease blocks every `open` of `path`. Yields a function that returns whether one is blocked."""
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with path.open("rb") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK
    signal.signal(signal.SIGIO, previous_handler)


class Server:
    def __init__(self, process, url, directory=None):
        self.process, self.url, self.directory = process, url, directory
        options = {"api_key": "unused", "max_retries": 0, "timeout": TIMEOUT_SECONDS}
        self.openai = openai.OpenAI(base_url=f"{url}/v1", **options)
        self.anthropic = anthropic.Anthropic(base_url=url, **options)

    def fetch_json(self, path):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(self.url + path) as response:
            return json.load(response)

    def run_command(self, *arguments):
        return run_command(self.directory, *arguments)

    def run_refused_command(self, *arguments):
        with pytest.raises(subprocess.CalledProcessError) as error:
            self.run_command(*arguments)
        return error.value.stderr

    @contextlib.contextmanager
    def start_waiting_command(self, absent_node, *arguments):
        """The command says that it waits for `absent_node`, and must succeed after the body."""
        command = [LAYERPOOL, *arguments, "--data-dir", self.directory]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert select.select([process.stderr], [], [], TIMEOUT_SECONDS)[0]
                notice = process.stderr.readline()
                assert f"in force, but {absent_node.directory.name} cannot be reached" in notice and "Ctrl-C" in notice
                with pytest.raises(subprocess.TimeoutExpired):
                    process.wait(10)
                yield process
                assert process.wait(TIMEOUT_SECONDS) == 0
            finally:
                process.kill()

    def wait_for_added_model(self, state):
        def find_model():
            return next(
                (each for each in self.fetch_json("/cluster/status")["added_models"] if each["state"] == state), None
            )

        return wait_until(find_model)

    def wait_for_voters(self, voter_count):
        wait_until(lambda: len(self.fetch_json("/cluster/status")["voters"]) == voter_count)

    @contextlib.contextmanager
    def freeze_process(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def kill_process(self):
        self.process.kill()
        self.process.wait()


def run_command(directory, *arguments):
    command = [LAYERPOOL, *arguments, "--data-dir", directory]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS).stdout


class LocalCluster(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.nodes = directory, {}

    def start_process(self, *arguments, wrapper=(), **options):
        command = [*wrapper, LAYERPOOL, *map(str, arguments), "--api-listen", "127.0.0.1:0"]
        process = self.enter_context(subprocess.Popen(command, text=True, **options))
        self.callback(process.kill)
        return process

    def start_node(self, name, *arguments, listen="127.0.0.1:0", wrapper=()):
        directory, log = self.directory / name, self.enter_context((self.directory / f"{name}.log").open("a"))
        options = ["--no-discovery", "--listen", listen, "--threads", 1, "--data-dir", directory, "--name", name]
        process = self.start_process("up", *options, *arguments, wrapper=wrapper, stdout=log, stderr=log)
        wait_until(lambda: process.poll() is not None or run_command(directory, "invite"))
        assert process.poll() is None, (self.directory / f"{name}.log").read_text()
        self.nodes[name] = Server(process, f"http://{(directory / 'api-address').read_text().strip()}", directory)
        return self.nodes[name]

    def start_nodes(self, budgets, *model_arguments):
        """Returns once `node-0` and the following nodes all serve."""
        join_code = self.start_node("node-0", "--memory", budgets[0], "--new", *model_arguments).run_command("invite")
        for index, budget in enumerate(budgets[1:], 1):
            self.start_node(f"node-{index}", "--memory", budget, "--join", join_code)
        for node in self.nodes.values():
            wait_until(lambda node=node: node.fetch_json("/health"))
        return list(self.nodes.values())

    def start_reference(self, *arguments):
        process = self.start_process("reference", *arguments, stdout=subprocess.PIPE)
        return Server(process, process.stdout.readline().split()[-1].removesuffix("/v1"))

    def write_placement(self, layer_counts):
        stages = (f"[[stage]]\nnode = '{name}'\nlayer_count = {count}\n" for name, count in layer_counts.items())
        (self.directory / "placement.toml").write_text("".join(stages))
        return f"--placement={self.directory / 'placement.toml'}"
