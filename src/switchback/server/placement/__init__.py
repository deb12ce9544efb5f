"""Which process owns which shard."""
