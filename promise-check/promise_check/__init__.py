"""A black-box check of the promises of `cbb`, under injected faults."""
