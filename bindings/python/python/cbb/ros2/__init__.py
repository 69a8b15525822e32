"""ROS 2 integration: a topic recorder, and tokens beside unchanged message types."""

from cbb.ros2.recorder_node import TopicRecorder
from cbb.ros2.tokens import RecordingPublisher, TokenSubscription

__all__ = ["RecordingPublisher", "TokenSubscription", "TopicRecorder"]
