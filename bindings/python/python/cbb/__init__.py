"""Record robot events, query the fleet's flight recorder and verify evidence bundles."""

from cbb._native import (
    CbbError,
    InvalidInputError,
    Receipt,
    Recorder,
    SpoolFullError,
    VerificationError,
)
from cbb.investigation import (
    AnswerWarning,
    Client,
    IncompleteSpan,
    QueryResult,
    Selection,
    verify_bundle,
)
from cbb.scan import ScanResult
from cbb.stream import EventStream, StreamGap

__all__ = [
    "AnswerWarning",
    "CbbError",
    "Client",
    "EventStream",
    "IncompleteSpan",
    "InvalidInputError",
    "QueryResult",
    "Receipt",
    "Recorder",
    "ScanResult",
    "Selection",
    "SpoolFullError",
    "StreamGap",
    "VerificationError",
    "verify_bundle",
]
