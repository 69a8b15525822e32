"""The clients: robots, investigators and users with restricted roles."""
