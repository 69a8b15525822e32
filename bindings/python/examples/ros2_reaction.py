"""Usage: ros2_reaction.py sensor|brake SOCKET. One node reacts to the other, and cites it."""

import signal
import sys
import threading
from typing import Any

import rclpy
from geometry_msgs.msg import PointStamped, Twist
from rclpy.signals import SignalHandlerOptions

import cbb
from cbb.ros2 import RecordingPublisher, TokenSubscription

role, socket_path = sys.argv[1:]
# rclpy's own handler invalidates the context at once, which fails a callback that publishes.
rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
stop_requested = threading.Event()
for stop_signal in (signal.SIGINT, signal.SIGTERM):
    signal.signal(stop_signal, lambda *_: stop_requested.set())
node = rclpy.create_node(role)

with cbb.Recorder.connect(socket_path, source=role) as recorder:
    if role == "sensor":
        obstacles = RecordingPublisher(node, recorder, PointStamped, "/obstacle", 10)
        node.create_timer(0.1, lambda: obstacles.publish(PointStamped()))
    else:
        commands = RecordingPublisher(node, recorder, Twist, "/cmd_vel", 10)

        def stop_robot(_obstacle: Any, citations: list[str]) -> None:
            commands.publish(Twist(), citations=citations)

        TokenSubscription(node, PointStamped, "/obstacle", stop_robot, 10)
    while not stop_requested.is_set():
        rclpy.spin_once(node, timeout_sec=0.1)
