"""The write path: from a node's socket to a committed segment and its answer."""
