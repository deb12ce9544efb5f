# Four ways in which a sound run was halted for good

**Found by** two model testers, of verdicts and of the harm watch.

**How it showed.** A better cache was `harmful` because its remaining misses were dearer. A gain was `worse` because control's stuck requests outlasted their block. A rise from 0.1% to 0.5% halted despite a margin of two points. Half of a pending edit halted a run that neither version would.

**Cause.** Harm stood despite every check, and a large loss despite every suspect one. The watch knew no margins, and its rule on sealed blocks lacked the documented point. `auto_halt` was read from the newest version.

**Fix.** A check that measures an explanation of the loss says so, and that alone stops the halt. The default rule never stands inside a margin. `auto_halt` must be on in the version that was judged, and in the one being served. A first fix excused any mean whose total for each request was no worse. A model tester of the fix showed that a treatment was then excused by failing more often. Now treatment must have no more values past any bucket than control has, and control must record the metric on under nine requests in ten.

**Test.** `test_dearer_misses_are_harm_only_if_control_had_fewer_as_dear`, `test_controls_stuck_requests_explain_a_loss_only_if_they_outweigh_it`, `test_sealed_blocks_halt_only_past_a_point_and_the_margin` and `test_an_edit_of_auto_halt_counts_only_once_it_is_in_effect`.

**Two more.** A tester of the fix found that the same cache was `harmful` if it wrote `None` on a hit, as was a treatment that added small orders.
The mix is now judged on valid values, and in both directions. Added values must be a gain: higher is better, the total for each request clearly rises, no good value is lost, and none of 0 or less is added.
Our first version lacked that last condition, and another model tester showed that more calls then excused a falling success rate. Such runs stay `withheld` until the metric is a ratio.
See `test_a_sound_change_of_mix_is_not_harmful`, `test_a_change_of_mix_excuses_no_harm` and `test_more_calls_excuse_no_fall_in_their_rate_of_success`.
