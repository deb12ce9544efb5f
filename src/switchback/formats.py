"""The number of every format that is stored or sent, in one place, so that no two layouts get the same one.

A name in capitals is the number that this release writes. A type lists every number that it reads. Stored
data must open in every later release, so numbers are only ever added to a type. tests/wire/arrays.txt pins
the fields of each array.
"""

from typing import Final, Literal

# The log
Ledger = Literal[1, 2, 3, 4, 5, 6, 7, 8]
LEDGER: Final = 8
LAST_FROZEN_LEDGER: Final = 4
LogHead = Literal[1, 2]
LOG_HEAD: Final = 2
Segment = Literal[1, 2]
Chapter = Literal[1]
Reports = Literal[1, 2, 3]
SealParts = Literal[1]
RetiredShard = Literal[1]
MarkPage = Literal[1]
AnswerPage = Literal[1]
TallyPage = Literal[1]
LossCheck = Literal[1]
NamedPage = Literal[1]
RetentionPolicy = Literal[1]
PACK_INDEX: Final = 1

# The metadata
SQLITE_SCHEMA: Final = 1
AuditPage = Literal[1]
EXPERIMENT_RECORD: Final = 1
GUARDED_EXPERIMENT_RECORD: Final = 2
CHANGE_LIST: Final = 1
CREDENTIAL: Final = 1
TEAM_CREDENTIAL: Final = 2
Restoration = Literal[1]
Rollback = Literal[1]
Announcements = Literal[1]
Assignment = Literal[1]
Heartbeat = Literal[1]
UsualLevels = Literal[1, 2, 3, 4]

# A server's own files, and backups
HaltStore = Literal[1]
SERVER_SETTINGS: Final = 1
BUNDLE: Final = 1
SUMMARIES: Final = 5
PANEL_PART: Final = 14
BACKUP: Final = 1

# Nodes and agents
CLIENT_CONFIG: Final = 1
SPOOL: Final = 4
Batch = Literal[1, 2]
NODE_PROTOCOL: Final = 1
RELAY_PROTOCOL: Final = 1
RECORD_CALL_RECEIPTS: Final = 2
SIGNED_STAMP: Final = b"\1"
PendingRestore = Literal[1, 2]
FLEET_REPORT: Final = 1
