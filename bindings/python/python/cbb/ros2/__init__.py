"""ROS 2 integration: a topic recorder, and tokens beside unchanged message types."""

from cbb.ros2.tokens import RecordingPublisher, TokenSubscription
from cbb.ros2.topic_recorder import TopicRecorder

__all__ = ["RecordingPublisher", "TokenSubscription", "TopicRecorder"]
