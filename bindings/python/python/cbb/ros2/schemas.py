"""Message definitions in the `ros2msg` encoding that MCAP readers expect."""

import contextlib
import importlib
import re
from pathlib import Path
from typing import Any

from ament_index_python.packages import get_package_share_directory

from cbb import Recorder, SpoolFullError

_DEFINITION_SEPARATOR = "=" * 80
# Message types start with an upper-case letter; primitive types do not.
_FIELD_TYPE = re.compile(r"^[ \t]*(?:(\w+)/(?:msg/)?)?([A-Z]\w*)(?:\[[^\]]*\])?[ \t]+\w", re.M)


def load_message_class(type_name: str) -> Any:
    """Import the Python class of `type_name`, such as `std_msgs/msg/String`."""
    module_path, class_name = type_name.rsplit("/", 1)
    return getattr(importlib.import_module(module_path.replace("/", ".")), class_name)


def get_type_name(message_class: Any) -> str:
    """Return the ROS 2 type name of `message_class`, such as `std_msgs/msg/String`."""
    package = message_class.__module__.split(".")[0]
    return f"{package}/msg/{message_class.__name__}"


def read_definition(type_name: str) -> str:
    """Return the definition of `type_name`, followed by those of the types that it uses."""
    parts = type_name.split("/")
    types = [(parts[0], parts[-1])]
    sections: list[str] = []
    for package, name in types:
        path = Path(get_package_share_directory(package), "msg", f"{name}.msg")
        text = path.read_text(encoding="utf-8-sig")
        heading = f"{_DEFINITION_SEPARATOR}\nMSG: {package}/{name}\n" if sections else ""
        sections.append(heading + text)
        for field_package, field_type in _FIELD_TYPE.findall(text):
            dependency = (field_package or package, field_type)
            if dependency not in types:
                types.append(dependency)
    return "\n".join(sections)


def declare_schema(recorder: Recorder, topic: str, type_name: str) -> None:
    """Declare the definition of `type_name` as the schema of the recorder's events of `topic`."""
    data = read_definition(type_name).encode()
    # A refused schema stays declared for the session, and precedes the topic's next event.
    with contextlib.suppress(SpoolFullError):
        recorder.record_schema(
            topic, message_encoding="cdr", name=type_name, encoding="ros2msg", data=data
        )
