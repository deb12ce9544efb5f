# A `resume` lifted a pause that was made after it

## Found by

Model testers of stops and of the system's limits.

## How it showed

A `resume --all` of 240 experiments was interrupted, and went on in the server. It lifted a pause that had since exited with 0. A repeat of a request did the same.

## Cause

A resume lifted whatever was in force when it reached each experiment. Its id was stored only where it had lifted something.

## Fix

A request's first arrival stores the ids of the pauses that are in force, under `resumes/`, and every try lifts only those. The last 1,000 requests are kept. It costs one more write for each request.

Dates would not do, since servers' times differ by more than the gap between a pause and a resume. A request whose very first arrival follows the later pause still lifts it. Only the caller could say what it had seen, and a caller of the API sends no such thing.

## Test

`test_a_repeat_of_a_resume_lifts_no_later_pause` and `test_a_resume_that_is_still_at_work_lifts_no_later_pause` in `tests/halting/test_late_requests.py`.
