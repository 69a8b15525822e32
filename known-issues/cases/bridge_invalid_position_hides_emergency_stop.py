"""An invalid position hides no emergency stop; each field is read by itself.

Trigger: a state with an emergency stop and a fatal error is a JSON object by RFC 8259, and has
- the coordinate 1e+9999, which is how JsonCpp writes infinity, or
- a description that was cut inside a surrogate pair, as JavaScript's JSON.stringify and Python's json write it.
Control: the coordinate 1e+300, which is invalid too, and a whole pair.
Expected: each vehicle has an urgent `vda5050.safety` event and an urgent `vda5050.error` event.
"""

import json
import time

from harness.connectors import Plant, Vehicle
from harness.outcome import IS_CONTROL, run_main


def check():
    with Plant("invalid-position") as plant:
        port = plant.start_broker()
        plant.start_bridge(port)
        start = time.time_ns()
        replacements = {
            "infinite": ("12345.5", "1e+300" if IS_CONTROL else "1e+9999"),
            "surrogate": ("TEXT", "\\ud83d\\uded1" if IS_CONTROL else "\\ud83d"),
        }
        for serial_number, (placeholder, value) in replacements.items():

            def insert_value(text):
                text = text.replace(placeholder, value)
                assert json.loads(text)["safetyState"]["eStop"] == "MANUAL"
                return text

            vehicle = Vehicle(port, serial_number)
            vehicle.publish_states(0.25)
            errors = [{"errorType": "localization", "errorLevel": "FATAL", "errorDescription": "stopped TEXT"}]
            vehicle.publish_states(1, transform=insert_value, emergency_stop="MANUAL", x=12345.5, errors=errors)
        answer, is_correct = plant.query_sealed(start, time.time_ns()), True
        for serial_number in replacements:
            events = [event for event in answer["events"] if event.get("subjects") == [f"acme/{serial_number}"]]
            urgent_types = sorted(event["type"] for event in events if event.get("urgent"))
            invalid_count = sum(event["type"] == "vda5050.invalid" for event in events)
            print(
                f"{serial_number}: expected urgent events ['vda5050.error', 'vda5050.safety'], actual {urgent_types}; "
                f"invalid_count={invalid_count} covered={answer['covered']}"
            )
            is_correct &= {"vda5050.error", "vda5050.safety"} <= set(urgent_types)
        return is_correct


run_main(check)
