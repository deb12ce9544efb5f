"""Serving experiments to apps in any language."""
