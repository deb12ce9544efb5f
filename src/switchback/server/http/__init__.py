"""The HTTP API. Each module gives its routes, and `base` makes them one application."""
