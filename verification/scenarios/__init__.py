"""Faults on real processes under load, judged from the clients' own record. See ../README.md."""
