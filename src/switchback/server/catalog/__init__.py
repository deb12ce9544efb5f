"""Experiments, credentials and the record of who changed them."""
