"""Driving a cache that cannot stamp its replies, and vouching for what it ran."""
