# One clock moved fleet time wrongly

**Found by** a model tester of the promises.

**How it showed.** A lone server's pause of 20 s set its nodes back, so blocks ran twice. A leap of 3 s on one server of three put rows in the wrong block. A wrong date started an experiment a week early, two steps of 23 h passed the limit of a day, and a new server took a date a year ahead for good.

**Cause.** `clock.observe` takes any answer that contradicts it. Doors answer before the other servers have voted on a short leap. `Walls.are_too_far` takes a waiting experiment as proof, and limits each jump alone. `Start.choose` sets no limit for a server that has never run.

**Fix.** [No clock makes fleet time jump on its own word](../no-clock-on-its-own-word.md), and `clock --accept` undoes a wrong date. That page lists what is left.

**Tests.** `tests/server/test_wrong_time.py`, `test_long_stops.py` and `test_set_back.py`.
