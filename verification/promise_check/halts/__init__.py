"""Many halts under faults, each judged by a look at the real processes and caches."""
