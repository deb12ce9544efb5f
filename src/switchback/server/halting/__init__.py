"""Halts: taking them without a quorum, and announcing them."""
