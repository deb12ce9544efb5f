"""Reads the CSV and Parquet files that users give to `analyze` and `plan`."""
