"""The history: everything that clients sent and received, and the injected faults."""
