# The agent vouched from the server that its address had left

**Found by** a model tester of targets and halts.

**How it showed.** After a planned failover behind a proxy, all 308 included treatment rows had been served on control, and `status` was silent.

**Cause.** The agent kept its connection for good, and a name, a Service or a balancer leaves open connections where they are.

**Fix.** It connects anew every second, unless the address is the server's own: on loopback, or listed by its deployment. The old connection is closed only once the new one has answered, so control can still be set at the server's limit of clients. That costs a connection a second for each such agent, and up to a second after a move is still vouched for from the old server. Connecting for each reading would take ten TLS handshakes a second from the cache's one thread.

**Test.** `tests/agent/test_moving_address.py`.

**What the first fix broke,** as a model tester found. Apps with pooled connections stayed on the old server, and their rows counted under the wrong arm. So the agent keeps its own
connection there, and a reading fails whenever that server has served a lookup. And a server at `maxclients` could not be read. Its count of rejected connections now shows that the address still leads to it.
A second tester showed that a primary's writes must count too. Other commands do not, since replication and monitors send those.

**A stall.** If that server stalled past `--timeout`, the client library closed the only connection there, and the agent forgot it. It now asks once and waits on that
connection, and every reading fails until the server answers or closes it. A server that had [fallen silent](cut-off-primary-serves-on.md) before the address moved has no
such connection, so it excludes its cluster until the address returns or the name is retired.
