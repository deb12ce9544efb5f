# A refused connection was taken for a cache that serves nothing

**Found by** a model tester of agents, halts and the harm watch.

**How it showed.** The agent reached Valkey through a local proxy, which died. After 10 s nothing was excluded, and every control row was
served on treatment.

**Cause.** A refusal alone made the agent vouch that the cache was idle, and let it or its watchdog retire the cache. A proxy, a firewall and
a Service with no endpoints all refuse in the same way.

**Fix.** A refusal counts only from a server that the agent had reached directly: on loopback, at the port that the server itself reports, or at
its own Unix socket. Any other cache stays in doubt until it answers, leaves its deployment or is retired.

**What lost.** Never trusting a refusal would leave a cluster excluded after every scale-in of a cache with a sidecar, until someone retired it.

**What is left.** A user with no right to run `CLIENT INFO` gets only the comparison of ports. A tunnel on loopback with the same port at both ends
passes that.

**Cost.** A cache on another machine now excludes its cluster for all the time that it is down, and is not retired by itself.

**Tests.** The first two in `tests/agent/test_owed_control.py`.
