"""Kubernetes objects as targets. Its client is slow to import, so `specs` loads it only for one of those."""
