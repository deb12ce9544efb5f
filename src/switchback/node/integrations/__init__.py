"""What the middleware and the OpenFeature provider share. It all runs inside the app."""
