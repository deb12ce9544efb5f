"""Where a stream's measurements wait, from `record()` until they are answered."""
