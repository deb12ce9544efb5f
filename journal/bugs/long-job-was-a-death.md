# A job that shut down after 58 s or more was a death

**Found by** a model tester of clients and connectors, and by a model reader, in the fix for crashes just after a first export.

**How it showed.** A stock SDK with an interval of five minutes worked for a minute or more, and shut down in order. It was named `unread`.

**Cause.** An only export was taken for the timer's if its series were at least an interval old, and the interval is 60 s until a service has shown its own.
But a series that is much older than the interval shows that no such timer ran.

**Fix.** The interval is never assumed. An only export is the timer's if its series are within 2 s of the interval that other processes of the service have shown.
Otherwise the process is a job, and is named `uncertain` for 2 s. An upper bound alone left jobs of 58 to 62 s dead.

A model tester of that fix found the same in jobs with two exports, which never show their service's pace, as in 0.6.0. Until it is known, the age of the series at the first export
stands for the interval, and a second export that comes sooner is a job's last.

**Cost.** A crash within 2 s of the second export that a new agent sees is no death, if no process of its service has yet exported three times. Nor is one just after a first export.

**Test.** `test_a_job_that_outlasts_the_usual_interval_before_its_only_export_has_not_died`, and the one after it.
