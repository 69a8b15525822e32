"""Poses in the messages of geometry_msgs and nav_msgs."""

import math
from typing import Any


def extract_pose(message: Any) -> tuple[float, float, float] | None:
    """Return x, y and the yaw of `message`, or None if its type has no pose."""
    for name in ("pose", "transform", "point"):
        if hasattr(message, name):
            return extract_pose(getattr(message, name))
    for position_name, rotation_name in (("position", "orientation"), ("translation", "rotation")):
        if hasattr(message, position_name) and hasattr(message, rotation_name):
            position, q = getattr(message, position_name), getattr(message, rotation_name)
            yaw = math.atan2(2 * (q.w * q.z + q.x * q.y), q.w**2 + q.x**2 - q.y**2 - q.z**2)
            return position.x, position.y, yaw
    if type(message).__name__ in ("Point", "Pose2D"):
        return message.x, message.y, getattr(message, "theta", 0.0)
    return None
