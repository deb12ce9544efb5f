# A treatment deleted keys for good

## The problem

`create --check` asked a Valkey only whether it would take the values. `allkeys-lfu` over `volatile-lru` passed, and one block of it
left none of 5,000 keys that had no expiry. So did `maxmemory = "100"`, meant as megabytes. A halt brings nothing back.

## The rule

`agent/targets/valkey/eviction.py` compares the server as it would be under control and under the arm. The check and the agent's
rules both ask it, through the reading, so the agent refuses even if nobody ran the check. `may_evict = true` in the file lifts it.

## What was rejected

- **Counting the keys at risk.** INFO gives the keys and those that expire, so a cache whose keys all expire could be let through.
  But an app may write another key at any time, and it would be gone before the next reading. An empty cache would also pass the
  check and be refused a day later. The policy says what may be lost, so the policy decides.
- **Letting any policy through while `maxmemory` is 0.** A second experiment may drive that limit, and each would pass alone.
- **Comparing a limit with the memory in use.** That changes from block to block, so the refusals would choose which blocks count.
  It is used only where control has no limit.

## What it costs

An experiment that already runs such arms must say so before its agents are upgraded. A cache behind `--apply` and `--read` is not
covered, since the agent does not know what the setting means there.
