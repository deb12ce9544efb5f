# A watch that kept restarting lifted no suspension, and found no harm

**Found by** the promise check, as a suspension that lifted late after 18 faults of the reader. The blindness was found while mending that.

**How it showed.** With a reader that died every ten seconds, a suspension whose harm had gone stayed for 15 minutes. New harm was never found, and treatment went on being granted.

**Cause.** Each new watch needed 17 s of calm to end a spell, and as long to begin one. It did ask the owners for their totals, so they took it to be watching.

**Fix.** A watch that takes over a suspension ends its spell on one calm report. A watch says that it is new for its first 45 s, and owners withhold treatment
after three minutes with none but new ones.

**Tests.** `test_a_suspension_lifts_in_time_though_the_watch_keeps_starting_afresh`, and
`test_treatment_is_withheld_while_the_watch_keeps_starting_afresh_but_not_for_a_takeover`.
