"""Runs the pods of cbb.yaml as processes, with their arguments, user, mounts and file modes.

It needs root. Start it in new network and mount namespaces: `unshare --net --mount`.
"""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import yaml

TIMEOUT_SECONDS = 180
CBB, WORK_DIRECTORY = Path(sys.argv[2], "cbb"), Path(sys.argv[2])
DOCUMENTS = yaml.safe_load_all(Path(__file__).with_name("cbb.yaml").read_text())
MANIFESTS = {document["kind"]: document for document in DOCUMENTS}
STATEFUL_SET = MANIFESTS["StatefulSet"]["spec"]
POD_SPEC = STATEFUL_SET["template"]["spec"]
USER_ID, GROUP_ID = (POD_SPEC["securityContext"][key] for key in ["runAsUser", "fsGroup"])


def run_shell(script: str) -> str:
    """Returns the output of `script`, which must succeed."""
    return subprocess.check_output(["sh", "-ec", script], text=True)


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    """Polls `condition`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.2)


class Pod:
    """One pod, with a network namespace and volumes that outlive its processes."""

    def __init__(self, index: int) -> None:
        self.name, self.address = f"cbb-{index}", f"192.0.2.{index + 1}"
        self.process: subprocess.Popen[bytes] | None = None
        run_shell(f"""ip netns add {self.name}
            ip link add {self.name} master pods up type veth peer name eth0 netns {self.name}
            ip -n {self.name} address add {self.address}/24 dev eth0
            ip -n {self.name} link set eth0 up
            ip -n {self.name} link set lo up
            echo {self.address} {self.name}.cbb.default.svc >> /etc/hosts""")

    def get_volume(self, name: str) -> Path:
        """Returns the directory of a shared volume, or of one of this pod's claims."""
        is_shared = any(volume["name"] == name for volume in POD_SPEC["volumes"])
        return WORK_DIRECTORY / (name if is_shared else f"{name}-{self.name}")

    def format_command(self, arguments: list[str]) -> str:
        """Returns the shell command that runs `cbb` as the pod's user."""
        variables = {"POD": self.name, "NAMESPACE": "default"}
        words = [
            re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], word) for word in arguments
        ]
        user = f"--reuid {USER_ID} --regid {GROUP_ID} --clear-groups --no-new-privs"
        return f"setpriv {user} {shlex.join([str(CBB), *words])}"

    def start(self) -> None:
        """Sets the volumes' modes as the kubelet does, and runs the containers in turn."""
        script = ["mount -t tmpfs tmpfs /var/lib", "mount -t tmpfs tmpfs /run"]
        script += ["cp -a /etc /run/etc", "mount --bind /run/etc /etc"]
        for mount in POD_SPEC["containers"][0]["volumeMounts"]:
            volume, path = self.get_volume(mount["name"]), mount["mountPath"]
            if not mount.get("readOnly"):
                run_shell(f"""mkdir -p {volume}/lost+found
                    chgrp -R {GROUP_ID} {volume}
                    chmod -R g+rwX {volume}""")
            options = "bind,ro" if mount.get("readOnly") else "bind"
            script += [f"mkdir -p {path}", f"mount -o {options} {volume} {path}"]
        script += [
            self.format_command(container["args"]) for container in POD_SPEC["initContainers"]
        ]
        script += ["exec " + self.format_command(POD_SPEC["containers"][0]["args"])]
        command = ["ip", "netns", "exec", self.name, "sh", "-ec", "\n".join(script)]
        self.process = subprocess.Popen(command)

    def is_ready(self) -> bool:
        """Makes the readiness probe."""
        assert self.process and self.process.poll() is None, f"{self.name} has exited"
        path = POD_SPEC["containers"][0]["readinessProbe"]["httpGet"]["path"]
        url = f"https://{self.address}:7443{path}"
        return subprocess.call(["curl", "-fsk", "--noproxy", "*", "-o", os.devnull, url]) == 0

    def stop(self) -> None:
        """Ends the pod as Kubernetes does."""
        assert self.process
        self.process.terminate()
        assert self.process.wait(POD_SPEC["terminationGracePeriodSeconds"]) == 0


def create_shared_files() -> None:
    """Creates the binary, the network, the Secret and the ConfigMap."""
    shutil.copy(sys.argv[1], CBB)
    os.chdir(WORK_DIRECTORY)
    mode = POD_SPEC["volumes"][0]["secret"]["defaultMode"]
    run_shell(f"""chmod 755 .
        mount -t tmpfs tmpfs /run
        cp /etc/hosts hosts && mount --bind hosts /etc/hosts
        ip link add pods up type bridge && ip address add 192.0.2.100/24 dev pods
        mkdir secret settings
        ./cbb founding-secret --output secret/founding.json
        chgrp {GROUP_ID} secret/founding.json && chmod {mode:o} secret/founding.json""")
    for name, text in MANIFESTS["ConfigMap"]["data"].items():
        Path("settings", name).write_text(text)


def start_pods(pods: list[Pod]) -> None:
    """Starts the pods, the first one last, and waits until all are ready."""
    for pod in reversed(pods):
        pod.start()
    wait_until("the pods are ready", lambda: all(pod.is_ready() for pod in pods))


def check_life_cycle(pods: list[Pod]) -> None:
    """Founds the cluster, records an event, and finds it after a restart with one empty volume."""
    start_pods(pods)
    cbb = "CBB_CONFIG=client.toml ./cbb"
    run_shell(f"install -m 600 config-cbb-0/client.toml client.toml && {cbb} discover")
    wait_until("all nodes vote", lambda: "learner" not in run_shell(f"{cbb} node list"))
    run_shell(f"""{cbb} site create plant
        {cbb} robot enroll cart --site plant --robot-dir cart
        echo '{{"type": "brake"}}' | {cbb} agent --robot-dir cart --stdio""")
    for pod in pods:
        pod.stop()
    shutil.rmtree(pods[0].get_volume("data"))
    start_pods(pods)
    window = "--from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z"
    answer = json.loads(run_shell(f"{cbb} query --site plant {window} --format json"))
    assert [event["type"] for event in answer["events"]] == ["brake"], answer
    pods[0].stop()
    for name in ["config", "data"]:
        shutil.rmtree(pods[0].get_volume(name))
    pods[0].start()
    assert pods[0].process and pods[0].process.wait(TIMEOUT_SECONDS) == 1, "it founded a cluster"


def main() -> None:
    """Runs the check. The arguments are the binary and an empty directory."""
    create_shared_files()
    check_life_cycle([Pod(index) for index in range(STATEFUL_SET["replicas"])])


if __name__ == "__main__":
    main()
