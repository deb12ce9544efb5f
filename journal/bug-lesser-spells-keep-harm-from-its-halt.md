# Spells without treatment keep real harm from its final halt

**Found by** a model developer, with random pairs of experiments on one cluster. It is fixed where those spells are the lesser by far, and open otherwise.

**How it showed.** One experiment was three times slower, and another fifteen times. The second was suspended 30 times in three hours and never halted. With a limit that both break, that was always so.
Without one, it came with [the fix that keeps the bar at twice the usual level](bug-incident-covered-later-harm.md).

**Cause.** The first one's spells hid each recovery, or passed for the harm's return without treatment, which takes its evidence away.

**Fix.** `analysis/halting/background.py`. After a spell that is twice as far from usual as any of the last hour's without treatment, the bar stands just above those for an hour.
That needs two spells which treatment did not cause. Lesser harm can run for that hour.

**What lost.** Raising the bar above grave spells too: fourfold harm then ran for an hour in all, where it had been ten minutes. Counting only the settled part of a spell on control: a model tester
of the fix showed that an incident's spike then dwarfed its own tail, and raised the bar (`test_spiky_incidents_on_control_hide_no_steady_harm`).

**What is left.** A limit is never raised, nor is the bar where the other spells are grave or nearly as bad. Each spell is then withdrawn, but none is proof. Counting them all the same would halt the harmless neighbour of a harmful experiment.

**Tests.** `test_lesser_spells_without_treatment_do_not_keep_a_far_greater_harm_from_its_halt`. `test_harm_is_halted_though_something_else_keeps_breaking_its_limit` is expected to fail.
