"""One target that several clusters share, such as a connection pool."""
