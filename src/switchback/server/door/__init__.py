"""Where nodes connect. A door answers Pings and tells of halts, and feeds all else to the shards' owners."""
