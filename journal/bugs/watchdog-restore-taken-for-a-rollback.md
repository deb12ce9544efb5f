# A watchdog's restore is taken for a rollback by hand, and the reverse

**Found by** a model tester of targets and halts.

**How it showed.** An agent was killed, and its successor started at once in another folder. The old watchdog set control again, and no later block got treatment.

**Cause.** `Handovers` went by time alone. It excused control only around an overlap of two agents' connections, and then excused a person's rollback too.

**Fix.** An agent that inherits a pending restore which its own folder lacks holds control until the last watchdog must have ended: for `--timeout`, until control is serving, and 2 s more. It then has the ledger store its restore again, since the watchdog's last word clears that. That time is excluded from a treatment block. Excusing control for as long was rejected, since it would undo a person's rollback.

**The reverse.** Around an overlap, a person's rollback was undone. Now control is a rollback until its writer says otherwise. An agent that starts beside another leaves a serving treatment alone.
One that stops, and a watchdog, report when they replaced treatment (`undone_us`). The agent that stays lifts only the rollbacks that it saw after that, and holds control as above.
An agent of 0.6.0 reports nothing, so its leaving stands for that word, for the 10 s before.

**What that first missed,** as a model tester of the fix showed. A word that came late excused a later rollback by hand, so one from before treatment was last applied is now ignored.
A survivor raced its killed twin's watchdog, so it now holds control whenever it finds itself alone. And a watchdog whose folder a new agent took left without a word.
Having it send its usual word failed in 7 of 10 runs. That is a whole state, with the pending restore that it had, and dated later than the new agent's. An agent sends its own only
when it changes, so `halt` waited for a restore that had been made. This word is now dated 0, so the ledger takes only its `undone_us`. It is sent only if the dead agent had a twin,
since its connection makes a lone successor hold control for a while.

**What a restarted agent inherited.** It could inherit the twin's false rollback before the watchdog's word came. Lifting every inherited one would also undo a person's.
So a state now says in which span a word would explain its rollbacks (`rollback_us`), and the next agent judges them as the first would have.

**A rollback that nobody had read.** To a newcomer, one in the last `--poll` before its first reading looked like a flip that was yet to be made. It now sets no treatment
until its twin has sent two states since that reading, since only the second is surely of a later reading. It sends none of its own meanwhile, which would replace the twin's in the ledger.
It waits for at most two polls and 10 s, since a connection can outlive its agent. Not acting at all meanwhile was rejected: it would miss a rollback that it could see itself.

To leave the target to the agent that stays was rejected: two that stop together would each leave it to the other, on treatment.

**Cost.** An overlapping handover excludes `--timeout` and 2 s, where it took a moment. If the one that leaves cannot reach a server, its control stands as a rollback, and `status` says so.
A slow target that prints no `converging` could hide the other's write, so its whole overlap is excluded. A rollback that comes while no agent runs, or that the twin dies without reporting, still looks like a flip that is yet to be made.

**Test.** `tests/agent/test_lost_track.py`, and the handovers in `tests/agent/test_vouching.py`.
