# Fixes that wait

These were ready too late for full CI and a tester, so they are in the history and not in the product. `git cherry-pick` brings each back, with its tests. Their bugs are open.

| Commit | Change |
|---|---|
| 12015162 | Take no bad sector for an opening from before init |
| a672c651 | Let recover give up no fresher log whose server answers |
| 8859b7e7 | Make wait see an emptied install and older bundles |
| 53ef2bc4 | Say in the runbook when recover refuses, and what wait names |
| c1cb19ae | Take no disconnect after the last message for a hang-up |
| 2f513699 | Group sources by metric in one place |
| 1ae9778f | Refuse a plan whose history cannot show the noise of holds, and allow for empty blocks |
| 3ffd9851 | Excuse no lost requests from values that were made up from sums |

The last one withholds a file's verdict where `test_without_histograms_the_shift_is_weighed_against_the_effect` expects a gain. Settle that first.
