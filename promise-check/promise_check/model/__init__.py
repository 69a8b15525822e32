"""The ground truth that follows from a history."""
