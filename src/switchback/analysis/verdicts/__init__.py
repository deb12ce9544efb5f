"""From estimates and checks to a verdict, and the words for it."""
