"""Halts and pauses: taking them without a quorum, confirming them, and announcing them.

1. A server acts on one at once, and commits it when it can (`halts`). Doors and grants tell the nodes.
2. A node answers with a receipt (`wire.stops`), and an agent with a reading of control.
3. Each shard's owner lists what has not answered so (`halt_status`).
4. Any server joins those lists (`server.results.halted`), and puts them in words (`unconfirmed`).
5. The command asks until nothing is pending, or its time is up, and fails if anything is left
   (`cli.after_halt`).
"""
