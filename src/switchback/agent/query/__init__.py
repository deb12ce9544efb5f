"""An agent that measures by running a command, which asks any store for a count and a sum."""
