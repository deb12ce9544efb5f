# A `resume` lifted a pause that was made after it

## Found by

Model testers of stops and of the system's limits.

## How it showed

A `resume --all` of 240 experiments was interrupted, and went on in the server. It lifted a pause that had since exited with 0. A repeat of a request did the same.

## Cause

A resume lifted whatever was in force when it reached each experiment. Its id was stored only where it had lifted something.

## Fix

A request's first arrival stores the ids of the pauses that are in force, under `resumes/`, and every try lifts only those. The last 1,000 requests are kept. It costs one more write for each request.

That missed a resume which waited for a quorum, since it could store nothing, as a model tester of the fix showed. So a request is also dated by its arrival, and a later pause is not meant. A command's next try may reach another server, which cannot know of the first. Only the caller does, so it now sends the header `Switchback-Waited-Ms`, which earlier servers ignore. A first try that a proxy holds up until after the later pause still lifts it.

## Test

`test_a_repeat_of_a_resume_lifts_no_later_pause`, `test_a_resume_that_waited_for_a_quorum_lifts_no_later_pause` and `test_a_resume_that_is_still_at_work_lifts_no_later_pause` in `tests/halting/test_late_requests.py`.
