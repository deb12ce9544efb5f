"""Immutable bytes, on the servers' disks or in an object store."""
