"""Judges the analysis on simulated experiments whose truth is known."""
