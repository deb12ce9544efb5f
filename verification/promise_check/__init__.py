"""Checks Switchback's promises from outside, with only what a user has. See README.md."""
