"""Generates the events of one robot."""

import base64
import json
from random import Random

from promise_check.history.answers import compute_digest
from promise_check.history.records import COLLISION_TYPE, Event
from promise_check.model.geometry import SITE_SIZE_METRES, find_zone
from promise_check.workload.fleet import EVENT_TYPES, Fleet
from promise_check.workload.tokens import Token, encode_token


class EventGenerator:
    def __init__(self, fleet: Fleet, site: str, random: Random, robot_random: Random) -> None:
        """`robot_random` is the same for a robot and its clone, which report the same fields."""
        self._reports_zone, self._reports_pose = (robot_random.random() < 0.6 for _ in range(2))
        self._fleet = fleet
        self._site = site
        self._random = random
        self.forgery_probability = 0.0
        self._change_location()

    def generate_event(self, payload_bytes: int) -> tuple[Event, str]:
        """Return an event with a unique payload, and its line for the agent."""
        random = self._random
        if random.random() < 0.3 / self._fleet.events_per_second:
            self._change_location()
        tokens = self._choose_tokens()
        is_forged = bool(tokens) and random.random() < self.forgery_probability
        if is_forged:
            tokens = [self._forge_token(token) for token in tokens]
        payload = random.randbytes(payload_bytes)
        has_subject = random.random() < 0.02
        probability = self._fleet.collision_probability
        is_collision = probability > 0 and random.random() < probability
        event = Event(
            type=COLLISION_TYPE if is_collision else random.choice(EVENT_TYPES),
            zone=find_zone(self._position),
            position=self._position,
            payload_digest=compute_digest(payload),
            citations=tuple(token.hash.hex() for token in tokens),
            subjects=(random.choice(self._fleet.robots[self._site]),) if has_subject else (),
            has_forged_citations=is_forged,
            reports_zone=self._reports_zone,
            reports_pose=self._reports_pose,
        )
        request: dict[str, object] = {
            "type": event.type,
            "payload_base64": base64.b64encode(payload).decode(),
            "citations": [encode_token(token) for token in tokens],
            "subjects": event.subjects,
            "urgent": random.random() < 0.01,
        }
        if event.reports_zone:
            request["zone"] = event.zone
        if event.reports_pose:
            request["pose"] = {"x": event.position[0], "y": event.position[1], "heading": 0}
        return event, json.dumps(request)

    def _change_location(self) -> None:
        # No position is on the edge of a zone.
        x, y = (self._random.randrange(SITE_SIZE_METRES) + 0.5 for _ in range(2))
        self._position = (x, y)

    def _choose_tokens(self) -> list[Token]:
        count = self._random.choice([0, 0, 0, 0, 1, 1, 2]) if self._fleet.messages else 0
        max_age = self._random.choice([2, 2, 20, 2000])
        return sorted({self._fleet.choose_message(self._random, max_age)[1] for _ in range(count)})

    def _forge_token(self, token: Token) -> Token:
        return self._random.choice(
            [
                token._replace(hash=self._random.randbytes(32)),
                token._replace(hlc=2**64 - 1),
                token._replace(sequence=token.sequence + 10**9),
            ]
        )
