# An old `--read` value was taken for a finished change

**Found by** a model tester of targets and halts.

**How it showed.** A halt in the middle of a rollout exited with 0 within a second, with 8 of 10 workers on treatment. After an agent's restart, 12% of a treatment block's included rows were served on control.

**Cause.** A write was serving at the first reading that matched it. But the manual lets `--read` print the old value during a change, and a write that undoes that change matches the old value at once.

**Fix.** The agent notes when it has seen a target print a value during a change, and stores that with the pending restore. A write that such a target already reads as is serving only once a reading has differed and come back, or `--converges-within` has passed. Nothing is vouched for meanwhile. So such a halt exits with 1 for that long. A target that changes at once, or prints `converging`, pays nothing. Doubting every write that an agent inherits was rejected: a crash just after a flip would have cost any target a minute.

**Test.** The tests with `Rollout` in `tests/agent/test_rules.py`.
`test_a_treatment_that_has_yet_to_take_effect_is_overwritten` had demanded the fault, an exit of 0 on the old reading. It now demands 1 at first, and 0 once the minute is over.
It then failed 3 times in 20: a new reason for the same trouble waited for the next regular batch, so `halt` gave the old one. A new reason is now sent at once.

**What the first fix missed,** as a model tester showed. An `--apply` that is interrupted while it waits has had no reading, so the old value was believed at once. So it was
after one that failed or timed out, and after one that returned just as the halt came. Any write that has not shown now counts, unless `--read` prints `"converging": false`
after an `--apply` that did not finish. A target that prints no such word pays `--converges-within` for control after each of those, and also after its agent crashes in mid-change, which the first fix had spared it. Retries of a failed treatment do not wait for that.
`test_control_is_pending_while_work_that_an_interrupted_apply_handed_on_may_be_spreading` has the three cases.

A model tester of clients then showed that one failed `--read` between the two writes hid the lag again. A write that is unsettled when a reading fails now counts too
(`test_control_is_pending_as_long_though_the_one_reading_before_it_failed`).

Nothing can stop the work that was handed on, since only the user's command knows where it went. Control is applied after it, and is not called serving until it has had its time.
