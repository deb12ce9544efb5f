"""Segments kept in three copies on the servers' own disks."""
