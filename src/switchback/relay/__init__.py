"""The relay: one stream for each cluster, shared by every process on a machine."""
