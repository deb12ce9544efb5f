# Build on the work that never landed, without its features

**Problem.** Two rounds of work followed 0.8.0 (fe173763), and CI refused each for one unsteady test. That work changed over a thousand files.
It held fixes, a new commit path, renames and a shorter manual, which we need. It also held nine features, and the owner has asked for none.

| Option | Why not, or why |
|---|---|
| Start from 0.8.0, and make the fixes again | The work came back as one change with no history, so each fix would have to be found and carried across its renames. The commit path would be built twice. |
| Keep the features, and hide their commands | Their branches would stay in the catalog, the ledger and the analysis, where every fix must pass. |
| **Commit it whole, and take each feature out** | One commit each, so a revert brings one back. |

The commits whose subjects begin with "Take out" are those. Revert them in the opposite order, since some features use others.
Their entries in this journal stay, for what was tried and what failed.

Removing them by whole changes against 0.8.0 broke about 45 tests of other things, and dropped one rule about the coin that 0.8.0 has. Those were put back.

None of these features was ever released, so no stored data has their fields, and they need no migration.
