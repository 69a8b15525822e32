"""A cluster with socket agents and other child processes."""

import base64
import json
import os
import socket
import subprocess
import sys
import time

from harness.cluster import CBB, SECOND, Cluster, parse_time, wait_until

SITE = "plant"


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def get_payload(event):
    return base64.b64decode(event["payload_base64"])


def list_spans(answer, origin):
    """Returns the reason of each missing span, with its ends in seconds after `origin`."""
    return [
        (span["reason"], *(round((parse_time(span[end]) - origin) / SECOND, 2) for end in ("from", "to")))
        for span in answer["incomplete"]
    ]


class Plant(Cluster):
    """A cluster with one site. It ends the processes that it started."""

    def __init__(self, name, settings=""):
        self.processes = []
        super().__init__(f"{name}-{os.getpid()}", settings=settings)
        self.run_checked("site", "create", SITE, "--time-zone", "UTC")

    def __exit__(self, *details):
        for process in self.processes:
            process.kill()
            process.wait()
        super().__exit__(*details)

    def start_process(self, log_name, *command, **options):
        with open(self.directory / f"{log_name}.log", "a") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **options}
            self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text()

    def query_sealed(self, start, end, *options):
        """Returns the answer for a window once no robot is `not_sealed` or `backlog_pending` in it."""
        for _ in range(100):
            answer = self.run_query(SITE, start, end, *options)
            if not any(span["reason"] in ("not_sealed", "backlog_pending") for span in answer["incomplete"]):
                break
            time.sleep(0.2)
        return answer

    def start_broker(self, extra_settings=""):
        port, path = find_free_port(), self.directory / "mosquitto.conf"
        path.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\n{extra_settings}")
        self.broker = self.start_process("mosquitto", "mosquitto", "-c", path)
        assert wait_until(lambda: is_listening(port), 10), "mosquitto does not listen"
        return port

    def start_bridge(self, port, *options, name="bridge"):
        directory, start = self.directory / "robots" / name, time.time_ns()
        if not directory.exists():
            self.enroll_robot(name, SITE)
        process = self.start_process(
            name, CBB, "bridge", "vda5050", "--robot-dir", directory, "--host", "127.0.0.1", "--port", port, *options
        )

        def has_subscribed():
            return any(
                event["type"] == "vda5050.broker"
                for event in self.run_query(SITE, start, time.time_ns(), "--robot", name)["events"]
            )

        assert wait_until(has_subscribed, 20, 0.1), "the bridge has not subscribed"
        return process

    def start_socket_agent(self, name, *options):
        directory, socket_path = self.directory / "robots" / name, self.directory / f"{name}.sock"
        if not directory.exists():
            self.enroll_robot(name, SITE)
        process = self.start_process(name, CBB, "agent", "--robot-dir", directory, "--socket", socket_path, *options)

        def is_ready():
            return self.run_command("agent", "status", "--socket", socket_path).returncode == 0

        assert wait_until(is_ready, 20), "the agent does not answer"
        return process, socket_path

    def start_ros2_recorder(self, socket_path, *arguments):
        """Runs the entry point of `cbb-ros2-record`."""
        program = "import sys; from cbb.ros2.recorder_node import main; sys.exit(main())"
        return self.start_process("recorder", sys.executable, "-c", program, "--socket", socket_path, *arguments)


def restrict_ros2_to_loopback():
    os.environ["ROS_AUTOMATIC_DISCOVERY_RANGE"] = "LOCALHOST"
    os.environ.setdefault("ROS_DOMAIN_ID", str(1 + os.getpid() % 100))
    os.environ.setdefault("AMENT_PREFIX_PATH", sys.prefix)


def format_state(serial_number, header_id, emergency_stop="NONE", x=1.0, **fields):
    """Returns a VDA 5050 2.1.0 state."""
    return json.dumps(
        {
            "headerId": header_id,
            "timestamp": time.strftime("%Y-%m-%dT%H:%M:%S.00Z", time.gmtime()),
            "version": "2.1.0",
            "manufacturer": "acme",
            "serialNumber": serial_number,
            "orderId": "",
            "orderUpdateId": 0,
            "lastNodeId": "",
            "lastNodeSequenceId": 0,
            "nodeStates": [],
            "edgeStates": [],
            "actionStates": [],
            "errors": [],
            "driving": emergency_stop == "NONE",
            "operatingMode": "AUTOMATIC",
            "batteryState": {"batteryCharge": 80.0, "charging": False},
            "agvPosition": {"x": x, "y": 2.0, "theta": 0.0, "mapId": "hall", "positionInitialized": True},
            "safetyState": {"eStop": emergency_stop, "fieldViolation": False},
            **fields,
        }
    )


class Vehicle:
    """An MQTT client that publishes as the vehicle acme/`serial_number`."""

    def __init__(self, port, serial_number, has_last_will=False, keep_alive_seconds=60):
        import paho.mqtt.client as mqtt

        self.serial_number, self.prefix, self.header_id = serial_number, f"uagv/v2/acme/{serial_number}", 0
        self.client = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2, reconnect_on_failure=False)
        if has_last_will:
            self.client.will_set(f"{self.prefix}/connection", self.format_connection("CONNECTIONBROKEN"), 1, True)
        self.client.connect("127.0.0.1", port, keep_alive_seconds)
        self.client.loop_start()
        self.client.publish(f"{self.prefix}/connection", self.format_connection("ONLINE"), 1, True).wait_for_publish(5)

    def format_connection(self, connection_state):
        return json.dumps(
            {
                "headerId": 0,
                "timestamp": "2027-01-01T00:00:00.00Z",
                "version": "2.1.0",
                "manufacturer": "acme",
                "serialNumber": self.serial_number,
                "connectionState": connection_state,
            }
        )

    def publish_message(self, name, payload, **options):
        return self.client.publish(f"{self.prefix}/{name}", payload, **options)

    def publish_state(self, transform=str, **fields):
        self.header_id += 1
        return self.publish_message("state", transform(format_state(self.serial_number, self.header_id - 1, **fields)))

    def publish_states(self, duration_seconds, interval_seconds=0.25, **fields):
        for _ in range(round(duration_seconds / interval_seconds)):
            self.publish_state(**fields)
            time.sleep(interval_seconds)


def create_ros2_node(name):
    restrict_ros2_to_loopback()
    import rclpy

    if not rclpy.ok():
        rclpy.init()
    return rclpy.create_node(name)
