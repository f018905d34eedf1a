"""A cluster whose nodes each hold the whole model and keep their ports, for the tests of jobs."""

import shutil
import socket
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import openai
from local_cluster import LocalCluster, Server, is_every_loss_covered, wait_until

MODEL = ["--model", "synthetic:micro,layers=4", "--context", "8192"]
Result = TypeVar("Result")


def select_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def retry_request(send_request: Callable[[], Result]) -> Result:
    """Repeats the request after a retryable error, as during an election, and until its result is true."""

    def send_once() -> Result | None:
        try:
            return send_request()
        except openai.APIStatusError as error:
            if not error.body["retryable"]:
                raise
            return None

    return wait_until(send_once)


class JobCluster(LocalCluster):
    def __init__(self, directory: Path, job_disk_bytes: int | None = None) -> None:
        """With `job_disk_bytes`, each node's jobs are on a file system of that size."""
        super().__init__(directory)
        self.job_disk_bytes, self.addresses = job_disk_bytes, {}

    def start_cluster(self, node_count: int) -> None:
        self.join_code = self.start_member("node-0", "--new", *MODEL).run_command("invite")
        for index in range(1, node_count):
            self.start_member(f"node-{index}", "--join", self.join_code)
        first_node = self.nodes["node-0"]
        first_node.wait_for_voters(3 if node_count >= 3 else 1)
        if node_count >= 3:
            wait_until(lambda: is_every_loss_covered(first_node.fetch_json("/cluster/status")["coverage"]))
        for node in self.nodes.values():
            wait_until(lambda node=node: node.fetch_json("/health"))
        self.key = self.create_key("ana")

    def start_member(self, name: str, *arguments: str) -> Server:
        wrapper = []
        if self.job_disk_bytes:
            script = f'mkdir -p "$0" && mount -t tmpfs -o size={self.job_disk_bytes} jobs "$0" && exec "$@"'
            wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, self.directory / name / "jobs"]
        listen = self.addresses.setdefault(name, select_free_address())
        return self.start_node(name, "--memory", "300MB", *arguments, listen=listen, wrapper=wrapper)

    def create_key(self, name: str) -> str:
        return self.list_running()[0].run_command("keys", "create", name).split()[0]

    def list_running(self) -> list[Server]:
        return [node for node in self.nodes.values() if node.process.poll() is None]

    def find_leader(self) -> Server:
        def find_running_leader() -> Server | None:
            leader = self.nodes.get(self.list_running()[0].fetch_json("/cluster/status")["leader"])
            return leader if leader in self.list_running() else None

        return wait_until(find_running_leader)

    def list_followers(self) -> list[Server]:
        leader = self.find_leader()
        return [node for node in self.list_running() if node is not leader]

    def connect_client(self, node: Server | None = None, key: str | None = None) -> openai.OpenAI:
        return (node or self.list_running()[-1]).openai.with_options(api_key=key or self.key)

    def restart_nodes(self, change_disks: Callable[[], None] = lambda: None) -> None:
        """Kills all running nodes, and starts them again."""
        nodes = self.list_running()
        for node in nodes:
            node.kill_process()
        change_disks()
        for node in nodes:
            self.start_member(node.directory.name)

    def get_job_directory(self, node: Server) -> Path:
        root = f"/proc/{node.process.pid}/root" if self.job_disk_bytes else ""
        return Path(f"{root}{node.directory}/jobs")

    def has_text(self, node: Server, text: str) -> bool:
        """Raises an `OSError` if a file disappears meanwhile."""
        return any(text.encode() in path.read_bytes() for path in self.get_job_directory(node).glob("*/*"))

    def restore_jobs(self, node: Server, backup: Path | None) -> None:
        """Gives a stopped node an old or an empty disk."""
        shutil.rmtree(node.directory / "jobs")
        if backup:
            shutil.copytree(backup, node.directory / "jobs")
