"""How long an experiment must run, and with which blocks."""
