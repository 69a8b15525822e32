"""How the node finds publishers, and the messages that it has missed."""

import sys
from datetime import UTC, datetime
from typing import Any
from unittest import mock

import pytest
import rclpy
from conftest import Fleet, reserve_port
from geometry_msgs.msg import PoseWithCovarianceStamped
from rclpy.qos import QoSProfile
from ros2_support import (
    BEST_EFFORT,
    LATCHED,
    LATCHING_NODE,
    list_texts,
    query_instant,
    spin_until,
    start_recorder,
    wait_for_text,
    wait_for_texts_in_force,
)
from std_msgs.msg import String

import cbb
from cbb.ros2 import TopicRecorder
from cbb.ros2.clock import WallClockHistory, read_time
from cbb.ros2.continuity import DISCOVERY_SECONDS, ContinuityChecker, DiscoveryState
from cbb.ros2.publishers import list_publishers
from cbb.ros2.topic_reader import SUBSCRIPTION_DEPTH, NodeContext, TopicOptions, TopicReader


def test_recorder_node_takes_poses_from_a_topic(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(PoseWithCovarianceStamped, "/amcl_pose", 10)
    message = PoseWithCovarianceStamped()
    pose = message.pose.pose
    pose.position.x, pose.position.y, pose.orientation.z, pose.orientation.w = 1.5, -2.0, 0.5, 0.5
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, [], pose_topic="/amcl_pose")
        spin_until(node, "it is subscribed", publisher.get_subscription_count)
        publisher.publish(message)
        spin_until(node, "it is saved", fleet.list_events)
    assert [(e["x"], e["y"], e["heading"]) for e in fleet.list_events()] == [(1.5, -2, 1.5708)]


def test_recorder_node_counts_what_overflows_its_queue(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/fast", 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        topic_recorder = TopicRecorder(node, recorder, ["/fast"])
        spin_until(node, "it is subscribed", publisher.get_subscription_count)
        publisher.publish(String(data="first"))
        spin_until(node, "the first message is saved", fleet.list_events)
        for number in range(SUBSCRIPTION_DEPTH + 500):
            publisher.publish(String(data=str(number)))
        topic_recorder.close()
        assert recorder.get_status()["refused_event_count"] == 500
    assert len(fleet.list_events()) == 1 + SUBSCRIPTION_DEPTH
    incomplete = cbb.Client().run_query(fleet.create_selection()).incomplete
    assert "overflow" in {span["reason"] for span in incomplete}


@pytest.mark.parametrize("qos", [1, LATCHED], ids=["volatile", "latched"])
def test_missed_first_message_is_declared(fleet: Fleet, node: Any, qos: Any) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, ["/stop"])
        publisher, instant = node.create_publisher(String, "/stop", qos), datetime.now(UTC)
        publisher.publish(String(data="stop"))
        publisher.publish(String(data="released"))
        spin_until(node, "it is declared", lambda: query_instant(fleet, node, instant).incomplete)
    assert "stop" not in list_texts(fleet.list_events())


def test_first_message_to_an_existing_subscriber_is_recorded(fleet: Fleet, node: Any) -> None:
    node.create_subscription(String, "/stop", lambda _: None, 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        topic_recorder = TopicRecorder(node, recorder, ["/stop"])
        spin_until(node, "it is subscribed", lambda: node.count_subscribers("/stop") == 2)
        node.create_publisher(String, "/stop", 10).publish(String(data="stop"))
        topic_recorder.close()
    assert list_texts(fleet.list_events()) == ["stop"]


def test_discovery_client_is_refused(
    fleet: Fleet, node: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROS_DISCOVERY_SERVER", "127.0.0.1:1")  # The node has started without it.
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        with pytest.raises(cbb.CbbError, match="ROS_SUPER_CLIENT"):
            TopicRecorder(node, recorder, ["/stop"])
        monkeypatch.setenv("ROS_SUPER_CLIENT", "TRUE")
        TopicRecorder(node, recorder, ["/stop"]).close()


LOOPBACK_PROFILE = """<profiles xmlns="http://www.eprosima.com">
<transport_descriptors><transport_descriptor><transport_id>loopback</transport_id><type>UDPv4</type>
<interfaceWhiteList><address>127.0.0.1</address></interfaceWhiteList>
</transport_descriptor></transport_descriptors>
<participant profile_name="default" is_default_profile="true"><rtps>
<userTransports><transport_id>loopback</transport_id></userTransports>
<useBuiltinTransports>false</useBuiltinTransports>{settings}</rtps></participant></profiles>"""


SERVER_SETTINGS = """<builtin>
<discovery_config><discoveryProtocol>SERVER</discoveryProtocol></discovery_config>
<metatrafficUnicastLocatorList><locator><udpv4><address>127.0.0.1</address><port>{port}</port>
</udpv4></locator></metatrafficUnicastLocatorList></builtin>"""


def test_recorder_node_records_through_a_discovery_server(
    fleet: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    def select_profile(name: str, settings: str) -> None:
        (fleet.directory / name).write_text(LOOPBACK_PROFILE.format(settings=settings))
        monkeypatch.setenv("FASTDDS_DEFAULT_PROFILES_FILE", str(fleet.directory / name))

    port = reserve_port(fleet.directory)
    # LOCALHOST would replace the discovery settings of the profiles.
    monkeypatch.setenv("ROS_AUTOMATIC_DISCOVERY_RANGE", "SYSTEM_DEFAULT")
    select_profile("server.xml", SERVER_SETTINGS.format(port=port))
    fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/server", "")
    select_profile("client.xml", "")
    monkeypatch.setenv("ROS_DISCOVERY_SERVER", f"127.0.0.1:{port}")
    fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/map", "hall")
    start_recorder(fleet, "/map")
    wait_for_text(fleet, "hall")


def test_recorder_node_ignores_simulated_time(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    start_recorder(fleet, "/map", "--ros-args", "-p", "use_sim_time:=true")
    wait_for_texts_in_force(fleet, node, ["hall"])


@pytest.mark.parametrize("qos", [10, BEST_EFFORT], ids=["compatible", "incompatible"])
def test_publisher_that_ends_between_two_polls_is_declared(
    fleet: Fleet, node: Any, qos: Any
) -> None:
    node.create_subscription(String, "/stop", lambda _: None, 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        proxy = mock.Mock(wraps=recorder)
        TopicRecorder(node, proxy, ["/stop"])
        spin_until(node, "it is subscribed", lambda: node.count_subscribers("/stop") == 2)
        proxy.reset_mock()
        node.destroy_publisher(node.create_publisher(String, "/stop", qos))
        spin_until(node, "it is declared", lambda: proxy.report_dropped_events.call_count)


def test_listed_publishers_of_each_offer_cause_no_loss(node: Any) -> None:
    report_loss, discovery = mock.Mock(), DiscoveryState(read_time(), read_time())
    unused, wall_clock = mock.Mock(), WallClockHistory()
    context = NodeContext(node, unused, unused, discovery, wall_clock, b"", 0, unused, report_loss)
    reader = TopicReader(context, "/stop", "std_msgs/msg/String", TopicOptions())
    # A silent publisher's start is declared for another reason.
    with mock.patch.object(ContinuityChecker, "update_publishers"):
        for qos in [LATCHED, 10, BEST_EFFORT, BEST_EFFORT, 10]:
            node.create_publisher(String, "/stop", qos)
            reader.update_publishers(list_publishers(node, "/stop"))
            reader.update_subscriptions(node.get_publishers_info_by_topic("/stop"))
            for _ in range(20):
                rclpy.spin_once(node, timeout_sec=0)
        reader.close()
    assert [call.args[3] for call in report_loss.call_args_list] == ["the subscription has ended"]


@pytest.mark.parametrize(
    ("qos", "expected"), [(QoSProfile(depth=1), 97), (BEST_EFFORT, -DISCOVERY_SECONDS)]
)
def test_late_first_message_of_a_reliable_publisher_declares_a_short_span(
    qos: Any, expected: float
) -> None:
    report_loss = mock.Mock()
    checker = ContinuityChecker(report_loss, DiscoveryState(-10, poll_time=0))
    for now in (0, 2, 100):
        checker.update_publishers({b"publisher": mock.Mock(qos_profile=qos)}, now)
    checker.check_message(b"publisher", 2, 100, (100, 100), False)
    assert [call.args[1] for call in report_loss.call_args_list] == [-DISCOVERY_SECONDS, expected]


def test_stall_includes_the_discovery_that_it_interrupted(node: Any) -> None:
    recorder, start_time = mock.Mock(), read_time()
    topic_recorder = TopicRecorder(node, recorder, ["/stall"], start_time=start_time)
    for elapsed in (10, 20):
        watermark = topic_recorder.watermark
        with mock.patch("cbb.ros2.clock.read_time", return_value=start_time + elapsed):
            next(node.timers).callback()
    assert watermark == start_time + 10 - DISCOVERY_SECONDS
    assert recorder.report_dropped_events.call_args.kwargs["earliest_ns"] <= watermark * 1e9
