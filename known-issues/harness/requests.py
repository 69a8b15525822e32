"""Sends batches of events and single HTTP requests."""

import http.client
import json
import ssl
import tomllib

from harness.cluster import wait_until


def record_events(agent, requests):
    """Sends `requests` to `agent`, and returns their events once all are recorded."""
    events = [agent.send_event(request) for request in requests]
    assert wait_until(lambda: events[-1].token or events[-1].error, 30, 0.001), "the agent did not answer"
    errors = [event.error for event in events if event.error]
    assert not errors, f"the agent refused {len(errors)} events: {errors[0]}"
    return events


def start_request(cluster, path, body=None, node_index=0, timeout_seconds=60, token=None, connection=None):
    """Sends one request to one node, and returns the connection."""
    config = tomllib.loads(cluster.config.read_text())
    host, port = config["endpoints"][node_index].removeprefix("https://").split(":")
    if connection is None:
        context = ssl.create_default_context(cadata=config["ca_certificate"])
        connection = http.client.HTTPSConnection(host, int(port), context=context, timeout=timeout_seconds)
    headers = {"Authorization": f"Bearer {token or config['token']}", "Content-Type": "application/json"}
    connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
    return connection
