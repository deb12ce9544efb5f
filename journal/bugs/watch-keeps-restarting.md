# A watch that keeps restarting lifted no suspension, and found no harm

**Found by** the promise check, as a suspension that lifted late after 18 faults of the reader. The blindness was found while trying to mend it.

**How it showed.** With a reader that died every ten seconds, a suspension whose harm had gone stayed for 15 minutes. New harm was never found, and treatment went on being granted.

**Cause.** Each new watch needs 17 s of calm to end a spell, and at least as long to begin one. It did ask the owners for their totals, so they took it to be watching.

**Fix.** A watch tells the owners its age. They withhold treatment after three minutes with none of 45 s, or eight with none of 130 s. A model tester of the harm watch showed that the
first bound alone missed slow harm under a reader that died once a minute.

A watch whose predecessor died before 45 s now stores its scores with the usual levels, at each look until it is that old. The next goes on from them if they are under a minute
old, unless a suspension began after them. So both a spell and its end add up over watches. A single takeover costs no more writes than before. Traffic is carried only once it is bad, since a
watch that sees only moments misses whole reports.

**What failed.** Letting a new watch end an inherited spell on one calm report did lift the suspension. But the same tester showed that one takeover, and a first report from the one healthy node,
then gave a meltdown its cause back. It was undone: a late lift costs only time.

**Tests.** `test_treatment_is_withheld_while_the_watch_keeps_starting_afresh_but_not_for_a_takeover` and `test_one_healthy_report_does_not_end_a_suspension_that_a_watch_has_taken_over`.
The rest are in `tests/halting/test_restarting_watch.py`.
