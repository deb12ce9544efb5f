"""Choosing among several candidates: what the seals show of each, and the rule that drops them."""
