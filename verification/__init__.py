"""The rigs that test the promises and the verdicts. None of this is installed."""
