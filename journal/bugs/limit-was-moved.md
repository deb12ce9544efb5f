# A limit of 99.9% acted as 90%

**Found by** two model testers, of verdicts and of promises.

**How it showed.** 8% of requests failed for a whole block. With no limit, treatment was withdrawn in 30 s.

**Cause.** A limit within a tenth of the usual level was moved by up to a tenth, against hovering. A limit also replaced the default rule.

**Fix.** The bar is the number that the user wrote, and the default rule runs beside it. While both are broken, the limit judges, so that evidence adds up under one rule.

**Test.** `test_a_limit_near_the_usual_level_means_its_number` and `test_no_limit_outlier_value_or_restart_turns_a_suspension_into_none`, in `tests/halting/test_blind_spots.py`.
