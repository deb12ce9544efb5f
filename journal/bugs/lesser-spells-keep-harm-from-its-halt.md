# Spells without treatment keep real harm from its final halt

**Found by** a model developer, with random pairs of experiments on one cluster. **It is still open.**

**How it showed.** One experiment was three times slower, and another fifteen times. The second was suspended 30 times in three hours and never halted. With a limit that both break, that was always so.
Without one, it came with [the fix that keeps the bar at twice the usual level](incident-covered-later-harm.md).

**Cause.** The first one's spells hid each recovery, or passed for the harm's return without treatment, which takes its evidence away.

**What was tried, and undone.** After a spell that was twice as far from usual as any of the last hour's without treatment, the bar stood just above those for an hour. That halted the case above.
Two model testers each showed that it let real harm run. First an incident's spike dwarfed its own tail. Then, with that mended, a harm's own first spike dwarfed two incidents, and its
steady part of 5.5 times ran on under the raised bar. Harm that runs is worse than harm that is withdrawn each time, so the rule is gone. Raising the bar above grave spells too was worse still.

**What is left.** Each spell is withdrawn, but none is proof. Counting them all the same would halt the harmless neighbour of a harmful experiment.

**Tests.** `test_lesser_episodes_without_treatment_do_not_keep_a_far_greater_harm_from_its_halt` and `test_harm_is_halted_though_something_else_keeps_breaking_its_limit` are expected to fail.
`test_spiky_incidents_on_control_hide_no_steady_harm` and `test_harm_that_begins_with_a_spike_is_not_taken_for_the_incidents_before_it` guard against the rule's return.
