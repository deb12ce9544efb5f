"""A shard's log: a chain of segments whose head is in the metadata."""
