"""Faults on real processes under load, judged from the clients' own record. See docs/promises.md."""
