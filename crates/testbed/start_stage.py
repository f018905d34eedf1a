"""Starts this machine's one node of a benchmark cluster, after it has stopped the node that it started before.

Run it first without --join, which prints the join code, and then with that code on the other machines; see
docs/testbed.md. Each executable and model has a data directory, from which later runs resume without the code. Further
arguments, such as --threads=6, go to `layerpool up`.
"""

import argparse
import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

POLL_SECONDS = 0.25
TIMEOUT_SECONDS = 540.0


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--binary", type=Path, required=True, help="the layerpool executable")
    parser.add_argument("--work-directory", type=Path, required=True, help="for data directories and logs")
    parser.add_argument("--address", required=True, help="the IP address to listen on")
    parser.add_argument("--api-port", type=int, default=7180, help="other nodes connect to the next port")
    parser.add_argument("--api-key", required=True, help="the key that the API accepts")
    parser.add_argument("--model", required=True, help="a source that every machine has")
    parser.add_argument("--join", default="", help="the join code")
    parser.add_argument("--stages", metavar="NAME[+NAME...]=LAYERS,...", help="the creator's forced placement")
    return parser.parse_known_args()


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_met():
        if time.monotonic() > deadline:
            raise SystemExit(f"timed out after {TIMEOUT_SECONDS} s, waiting until {description}")
        time.sleep(POLL_SECONDS)


def read_start_time(process_id: str) -> str | None:
    """Tells a process from a later one with the same id. Returns None once it has exited and freed its memory."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    state, thread_count, start_time = fields[0], fields[17], fields[19]
    return None if (state, thread_count) == ("Z", "1") else start_time


def stop_earlier_node(process_path: Path) -> None:
    if process_path.exists():
        process_id, start_time = process_path.read_text().split()
        if read_start_time(process_id) == start_time:
            os.kill(int(process_id), signal.SIGKILL)
            wait_until("the earlier node exits", lambda: read_start_time(process_id) != start_time)


def format_stage(stage: str) -> str:
    names, layer_count = stage.split("=")
    nodes = f"nodes = {json.dumps(names.split('+'))}" if "+" in names else f"node = {json.dumps(names)}"
    return f"[[stage]]\n{nodes}\nlayer_count = {int(layer_count)}\n"


def build_role_options(arguments: argparse.Namespace, data_directory: Path) -> list[str]:
    code_path, placement_path = data_directory / "join-code", data_directory / "placement.toml"
    if arguments.join:
        code_path.write_text(arguments.join)
    if code_path.exists():
        return [f"--join={code_path.read_text()}"]
    if not arguments.stages:
        return ["--new"]
    placement_path.write_text("".join(map(format_stage, arguments.stages.split(","))))
    return ["--new", f"--placement={placement_path}"]


def fetch_status(arguments: argparse.Namespace) -> dict[str, Any]:
    """Returns no field if the node does not answer."""
    url = f"http://{arguments.address}:{arguments.api_port}/cluster/status"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {arguments.api_key}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
            return dict(json.load(response))
    except OSError:
        return {}


def run_script() -> None:
    arguments, node_options = parse_arguments()
    data_directory = arguments.work_directory / arguments.binary.name / Path(arguments.model).name
    log_path, process_path = data_directory / "node.log", arguments.work_directory / "process"
    is_new_cluster = not arguments.join and not (data_directory / "settings.json").exists()
    stop_earlier_node(process_path)
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    (data_directory / "admin-key").write_text(arguments.api_key)
    command = [arguments.binary, "up", "--no-discovery", f"--data-dir={data_directory}", f"--model={arguments.model}"]
    command += [f"--api-listen={arguments.address}:{arguments.api_port}"]
    command += [f"--listen={arguments.address}:{arguments.api_port + 1}"]
    command += build_role_options(arguments, data_directory) + node_options
    with log_path.open("w") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    process_path.write_text(f"{process.pid} {read_start_time(str(process.pid))}")

    def is_ready() -> bool:
        if process.poll() is not None:
            raise SystemExit(f"the node exited with status {process.returncode}:\n{log_path.read_text()[-2000:]}")
        status = fetch_status(arguments)
        # Machines that join after the creator has hashed the model do not hash it themselves.
        return status.get("model") is not None if is_new_cluster else status.get("state") == "serving"

    wait_until("the model is hashed" if is_new_cluster else "the cluster serves", is_ready)
    if is_new_cluster:
        subprocess.run([arguments.binary, "invite", f"--data-dir={data_directory}"], check=True)


if __name__ == "__main__":
    run_script()
