"""A stream's connection to its shard's owner."""
