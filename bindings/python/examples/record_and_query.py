"""Usage: record_and_query.py FORKLIFT_DIRECTORY CART_DIRECTORY TRUST_ROOT, with CBB_CONFIG set."""

import sys
from datetime import UTC, datetime, timedelta

import cbb

forklift_directory, cart_directory, trust_root = sys.argv[1:]
start = datetime.now(UTC) - timedelta(seconds=1)

with cbb.Recorder.open(forklift_directory) as forklift, cbb.Recorder.open(cart_directory) as cart:
    warning = forklift.record("reversing", '{"speed": 0.4}', zone="dock-7", pose=(12.5, 3.0, 1.57))
    # On real robots, the token travels with the forklift's radio message.
    cart.record("brake", zone="dock-7", citations=[warning.token] if warning else [], urgent=True)

selection = cbb.Selection("plant", start, datetime.now(UTC), types=["reversing", "brake"])
client = cbb.Client()
print(client.run_query(selection).to_pandas()[["robot", "type", "zone"]])

client.export_bundle(selection, "incident.cbb")
print(cbb.verify_bundle("incident.cbb", trust_root).to_arrow().num_rows, "events are authentic")
