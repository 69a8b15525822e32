"""Identifies the publishers of a topic, and the source of a latched message."""

import hashlib
import uuid
from collections.abc import Mapping
from typing import Any, NamedTuple

from rcl_interfaces.msg import Log
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy

FAST_DDS_VENDOR_ID = b"\x01\x0f"


class Offer(NamedTuple):
    """A publisher's quality of service. It also matches each subscription that requests less."""

    is_latched: bool
    is_reliable: bool


def get_offer(qos: QoSProfile) -> Offer:
    """Return the part of `qos` that decides which messages a subscription gets."""
    return Offer(is_latched(qos), qos.reliability == ReliabilityPolicy.RELIABLE)


def is_latched(qos: QoSProfile | int) -> bool:
    """Return whether `qos` is transient-local."""
    return not isinstance(qos, int) and qos.durability == DurabilityPolicy.TRANSIENT_LOCAL


def list_publishers(node: Node, topic: str, is_best_effort: bool = False) -> dict[bytes, Any]:
    """Return the endpoint information of each publisher of `topic`, by its identifier.

    With `is_best_effort`, each offer is the one that a best-effort subscription gets.
    """
    endpoints = node.get_publishers_info_by_topic(topic)
    if is_best_effort:
        for endpoint in endpoints:
            endpoint.qos_profile.reliability = ReliabilityPolicy.BEST_EFFORT
    return {bytes(endpoint.endpoint_gid): endpoint for endpoint in endpoints}


def get_publisher_id(info: Mapping[str, Any]) -> bytes:
    """Return a message's key in `list_publishers`, or no bytes if the middleware gives none."""
    gid = info.get("publisher_gid")
    # Cyclone DDS may give a local handle, which differs from the identifier in the graph.
    if not gid or "cyclonedds" in gid["implementation_identifier"]:
        return b""
    return bytes(gid["data"])


def is_same_process(first_id: bytes, second_id: bytes) -> bool:
    """Return whether two publishers have the same RTPS GUID prefix, which names a participant."""
    return first_id[:12] == second_id[:12]


def is_same_host(first_id: bytes, second_id: bytes) -> bool:
    """Return whether two publishers are known to share a host. Only Fast DDS names it in a GUID."""
    return first_id.startswith(FAST_DDS_VENDOR_ID) and first_id[:4] == second_id[:4]


def find_local_publisher_id(node: Node) -> bytes:
    """Return the identifier of a publisher of `node`, or no bytes if the graph does not list it."""
    topic = f"/_cbb_{uuid.uuid4().hex}"
    publisher = node.create_publisher(Log, topic, 1)
    publisher_id = next(iter(list_publishers(node, topic)), b"")
    node.destroy_publisher(publisher)
    return publisher_id


def get_node_name(endpoint: Any) -> str | None:
    """Return the full name of the node of `endpoint`, which is discovered after the endpoint."""
    name = f"{endpoint.node_namespace.rstrip('/')}/{endpoint.node_name}"
    return None if "_UNKNOWN_" in name else name


def format_node_source(node_name: str, instance_number: int) -> str:
    """Return a source that, unlike a publisher's identifier, outlasts a restart of its node."""
    suffix = f" instance={instance_number}" if instance_number > 1 else ""
    return f"node={node_name}"[:200] + suffix


def format_digest_source(kind: str, identity: bytes) -> str:
    """Return a source that is equal for equal values of `identity`."""
    return f"{kind}={hashlib.sha256(identity).hexdigest()[:16]}"


def format_transform_source(message: Any) -> str:
    """Return the source of a `TFMessage`, which replaces only one with the same child frames."""
    frames = ",".join(transform.child_frame_id for transform in message.transforms)
    return format_digest_source("frames", frames.encode())
