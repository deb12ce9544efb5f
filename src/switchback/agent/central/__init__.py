"""Measuring every cluster from one store that has Prometheus's query API."""
