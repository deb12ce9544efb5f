"""Measurements from the counters and histograms that apps already export, to Prometheus or over OTLP."""
