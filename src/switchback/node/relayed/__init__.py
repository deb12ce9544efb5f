"""A node that reports through the relay on its machine, and the protocol that both of them follow."""
