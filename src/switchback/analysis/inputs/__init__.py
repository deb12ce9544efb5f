"""What the analysis reads: seals, series and files, as arrays."""
