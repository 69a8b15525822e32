"""A private network: one namespace for each node, and a router that can drop packets."""

import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

CLIENT_HOST = 0
ROUTER = "router"
# The run has no route to any real network, and its processes end when it does.
UNSHARE_COMMAND = [
    "unshare",
    "--map-root-user",
    "--net",
    "--mount",
    "--pid",
    "--mount-proc",
    "--kill-child",
]


def get_address(host: int) -> str:
    return f"198.18.{host}.2"


def get_command_prefix(host: int) -> list[str]:
    """Return the arguments that execute a command on `host`, in the same process."""
    return _enter_namespace(f"host{host}")


def create_router() -> None:
    """Create the router, and attach the calling process's namespace as `CLIENT_HOST`."""
    subprocess.run(["mount", "-n", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    _run_ip([], [f"netns add {ROUTER}"])
    enable_forwarding = ["sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward"]
    subprocess.run([*_enter_namespace(ROUTER), *enable_forwarding], check=True)
    _attach_host(CLIENT_HOST, [])


def create_host(host: int) -> None:
    _run_ip([], [f"netns add host{host}"])
    _attach_host(host, get_command_prefix(host))
    assert _has_route(CLIENT_HOST, host), f"host {host} is not reachable"


@contextmanager
def drop_packets(links: Iterable[tuple[int, int]]) -> Iterator[None]:
    """Silently drop the packets of each (source host, destination host) in `links`."""
    links = list(links)
    rules = [
        f"from {get_address(source)} to {get_address(destination)} priority 1 blackhole"
        for source, destination in links
    ]
    _run_ip(_enter_namespace(ROUTER), [f"rule add {rule}" for rule in rules])
    try:
        assert not any(_has_route(*link) for link in links), f"one of {links} is not cut"
        yield
    finally:
        _run_ip(_enter_namespace(ROUTER), [f"rule delete {rule}" for rule in rules])


def count_dropped_packets() -> int:
    """Return how many packets the router has received, and neither forwarded nor accepted."""
    command = [*_enter_namespace(ROUTER), "cat", "/proc/net/snmp"]
    names, values, *_ = subprocess.check_output(command, text=True).splitlines()
    counts = dict(zip(names.split()[1:], map(int, values.split()[1:]), strict=True))
    return counts["InReceives"] - counts["ForwDatagrams"] - counts["InDelivers"]


def _has_route(source: int, destination: int) -> bool:
    route = f"{get_address(destination)} from {get_address(source)} iif port{source}"
    command = [*_enter_namespace(ROUTER), "ip", "route", "get", *route.split()]
    return subprocess.run(command, capture_output=True).returncode == 0


def _attach_host(host: int, prefix: list[str]) -> None:
    gateway = f"198.18.{host}.1"
    _run_ip(
        prefix,
        [
            f"link add name uplink type veth peer name port{host} netns {ROUTER}",
            f"address add {get_address(host)}/24 dev uplink",
            "link set dev lo up",
            "link set dev uplink up",
            f"route add default via {gateway}",
        ],
    )
    _run_ip(
        _enter_namespace(ROUTER),
        [f"address add {gateway}/24 dev port{host}", f"link set dev port{host} up"],
    )


def _enter_namespace(name: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{name}"]


def _run_ip(prefix: list[str], commands: list[str]) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
