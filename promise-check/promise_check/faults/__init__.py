"""Seeded faults of nodes and robots."""
