# A cache's restart was taken for a move of its address

**Found by** the check of halts, in one trial of 100.

**How it showed.** A Valkey restarted while no Switchback server answered. Its cluster was then excluded for good, and `halt` never confirmed.

**Cause.** A server that is older than the folder's last write lived beside the one that the folder names. But the agent had restored control without the ledger, and written the folder again, before the ledger's old restore raised that question a second time.

**Fix.** The folder's age is evidence only until this agent has written it.

**Test.** `test_a_restart_is_no_move_though_the_folder_was_written_before_the_ledger_answered`.
