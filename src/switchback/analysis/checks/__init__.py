"""The checks that an estimate must pass to become a verdict."""
