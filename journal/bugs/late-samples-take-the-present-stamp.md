# A pause relabelled the samples from before it

**Found by** a model tester of existing metrics, with a real Prometheus that the agent could not reach for 100 s.

**How it showed.** The run was paused for the outage's last 20 s. Seven earlier blocks then sealed empty, and requests that treatment had served were stored as control and `suspended`.
A suspension by the harm watch, or a halt, did the same.

**Cause.** `Stamps.stamped` took the status from the grant of the moment at which a sample was read.

**Fix.** The agent remembers each halt, pause and suspension with its times, and an interval's stamp depends only on its own span (`agent/series/stamps.py`).
A stop that it hears of after a cut, or in its first grant, may be older, so the time before it is `mixed`, under the scheduled arm.
An agent's sources each have a grant, so only the newest may lift a stop. Without that, one slow source would have cut holes in a pause.

**Test.** `tests/agent/series/test_late_stamps.py` draws pauses, halts and delays, and compares each stamp with the arm that served.
