"""The large run: one eviction experiment, under faults, on any number of machines."""
