# A command needed a temporary folder, and its failure lost its cause

**Found by** two model testers, one of failing disks and one who followed the manual.

**How it showed.** Once the agent's temporary folder could not be written, it could run neither `--read` nor `--apply`, so a halt left treatment on. And when the manual's
`get-pool` failed, the check and the log had the head of its traceback, and never the error.

**Cause.** A command's output went to temporary files, and the agent showed the first 500 bytes of its errors.

**Fix.** If no temporary file can be made, the output goes to one in memory. That is not the first choice, since a daemon that the command starts may write there for ever.
The agent shows the last 200 bytes, which fit in what the servers keep.

**Tests.** `tests/agent/test_command_output.py`.
