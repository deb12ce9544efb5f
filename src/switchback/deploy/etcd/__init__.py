"""Running this install's own etcd members safely."""
