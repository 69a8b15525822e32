"""Starts and drives the real processes of each case."""
