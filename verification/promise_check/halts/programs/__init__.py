"""What a user would run: apps, services, a rollout and a proxy."""
