"""Shared functions of the regression scripts: exit statuses, node faults, forks, an object store and a witness."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from harness.cluster import WORK_DIRECTORY, Cluster, wait_until
from harness.operations import find_free_ports


class ObjectStore:
    """A SeaweedFS process on loopback."""

    ACCESS_KEY_ID, SECRET = "recorder", "secret-of-this-script"

    def __init__(self, name):
        self.directory = Path(WORK_DIRECTORY) / name

    def __enter__(self):
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        credentials = [{"accessKey": self.ACCESS_KEY_ID, "secretKey": self.SECRET}]
        identities = {"identities": [{"name": "cbb", "credentials": credentials, "actions": ["Admin"]}]}
        (self.directory / "s3.json").write_text(json.dumps(identities))
        (self.directory / "secret").write_text(self.SECRET)
        (self.directory / "secret").chmod(0o600)
        ports = find_free_ports(8)
        command = [
            "weed",
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-master.peers=none",
            "-volume.max=64",
            "-volume.minFreeSpace=64MiB",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
        ]
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            command += [f"-{service}.port={ports[2 * index]}", f"-{service}.port.grpc={ports[2 * index + 1]}"]
        self.port = ports[0]
        self.process = subprocess.Popen(
            command, cwd=self.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def send_request(self, method, path, body=None):
        """Returns the body of the reply, or None for an error."""
        command = [
            "curl",
            "--silent",
            "--fail",
            "--max-time",
            "20",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            f"{self.ACCESS_KEY_ID}:{self.SECRET}",
            "-H",
            "x-amz-content-sha256:UNSIGNED-PAYLOAD",
            "-X",
            method,
            f"http://127.0.0.1:{self.port}/{path}",
        ]
        if body is not None:
            command += ["-H", "content-type:application/octet-stream", "--data-binary", "@-"]
        result = subprocess.run(command, input=body, capture_output=True)
        return None if result.returncode else result.stdout

    def create_bucket(self, bucket, is_versioned):
        assert wait_until(lambda: self.send_request("PUT", bucket) is not None, 60, 0.3), "cannot create the bucket"
        if is_versioned:
            body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
            assert self.send_request("PUT", f"{bucket}?versioning=", body) is not None
        assert wait_until(lambda: self.send_request("PUT", f"{bucket}/ready", b"ready") is not None, 60, 0.3)

    def list_keys(self, bucket):
        return re.findall(r"<Key>(.*?)</Key>", self.send_request("GET", f"{bucket}?list-type=2").decode())

    def format_settings(self, bucket, port=None):
        return (
            f'[archive.s3]\nendpoint = "http://127.0.0.1:{port or self.port}"\nregion = "us-east-1"\n'
            f'bucket = "{bucket}"\naccess_key_id = "{self.ACCESS_KEY_ID}"\n'
            f'secret_access_key_file = "{self.directory / "secret"}"\n'
        )


def create_cluster(name, **options):
    return Cluster(f"{name}-{os.getpid()}", **options)
