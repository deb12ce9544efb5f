"""The time that a majority of servers agree on. `state` has the rules, and `keeper` does the I/O."""
