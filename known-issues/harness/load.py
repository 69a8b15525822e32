"""Generates load."""

import base64
import os
import time


def record_random_events(agent, event_count, payload_bytes, interval_seconds=0.0):
    """Records `event_count` events of type `scan` with incompressible payloads, and returns them."""
    events = []
    for _ in range(event_count):
        payload = base64.b64encode(os.urandom(payload_bytes)).decode()
        event = agent.record_event("scan", payload_base64=payload)
        assert not event.error, f"the agent refused an event: {event.error}"
        event.request = None
        events.append(event)
        time.sleep(interval_seconds)
    return events
