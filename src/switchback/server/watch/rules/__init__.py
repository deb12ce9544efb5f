"""What the harm watch decides, for one experiment. No I/O, and no clock but its arguments."""
