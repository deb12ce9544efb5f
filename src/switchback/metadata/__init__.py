"""A small linearizable map with revisions, in etcd or SQLite."""
