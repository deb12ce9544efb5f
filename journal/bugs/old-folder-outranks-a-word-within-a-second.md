# An old folder outranked a successor that followed within a second

**Found by** a model that checked changed tests. `test_an_old_folder_does_not_undo_what_was_shipped_since` needs a second between its two agents.

**How it would show.** An agent is killed on treatment, and another restores control within a second of the first folder's last write. If the first starts again, it restores control too, over what was shipped since.

**Cause.** `Keeper.inherit` orders the folder and the ledger by clocks, and allows them a second of error. In doubt it takes control as owed.

**Fix.** The folder names the agent that wrote it. That agent spoke to the ledger before it applied anything, so another's word there is the later one. Clocks are asked only whether it is much older, as after a restore from a backup.

**Test.** `test_a_later_agent_s_word_that_control_is_back_outranks_an_old_folder`. `test_an_old_folder_does_not_undo_what_was_shipped_since` no longer waits a second.
