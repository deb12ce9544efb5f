# Starting quickly after an outage

## Problem

When all servers lose power, nodes wait for the outage, then for the start, then for their handshakes. On virtual machines with two slow cores the start took about 10 s of the 20 s that
are allowed in all. One log showed why. etcd took 1.2 s to elect, the server then imported its code for 2.5 s, its workers imported theirs for 4 s, and the replay took 3.1 s.
Each step waited for the one before, and only one of the two cores worked.

`python -m benchmarks.restart --row workers` kills three servers under the load of 24,000 streams, and times their start from a copy of what was left on disk. Each server has two cores.

## The floor

| Step | CPU-seconds here |
|---|---|
| The command, and then the launcher | 0.45 |
| etcd | 0.2 |
| The server; an owner; two doors | 0.6; 0.6; 0.3 |
| Replaying a third of the shards | 0.4 |

Two cores need 1.1 s for all that comes before the replay. The longest chain is about as long: the launcher, then etcd's election, which by its timers takes 0.4 to 1.2 s.
So the floor is about 1.2 s to open the doors, and 1.6 s for the last shard.

## What each change gained

Seconds from the command until all three servers accept nodes, and until the last shard serves. Each pair of columns ran by turns on a machine with other work, whose speed varied by half.

| Change | Doors: before | After | Last shard: before | After |
|---|---|---|---|---|
| The server and its workers start at once, while etcd elects | 3.3, 2.8 | 2.3, 2.1 | 4.3, 3.9 | 3.0, 2.9 |
| The command and the launcher import no `cryptography` | 2.3, 2.1 | 2.0, 2.0 | 3.0, 2.9 | 2.5, 2.5 |
| The launcher parses etcd's log once. This row has a log of 48 MB, and a busier machine. | 3.6, 3.4, 3.1 | 3.1, 2.6, 2.5 | 5.0, 5.2, 4.4 | 4.9, 3.6, 3.6 |

In three more rounds at a load of 53, the first change gave 2.0, 2.9 and 3.5 s against 3.2, 3.1 and 3.4. Overlap gains nothing when the cores are not really free.

**The server starts before etcd has a quorum.** It used to wait, because one heartbeat would enrol a removed server again, and a second kind of process took halts meanwhile. On a slow machine that
process spent the cores on imports, only to be killed. But a server that has no quorum already takes halts. So now the real server starts at once, and its client of etcd is held until the launcher
writes a line to it. The stand-in is gone, and the guard's rules are untouched. The server starts its workers before it imports its own code.

**etcd's log was parsed at least six times by each launcher.** Each of three launchers asks all for their logs, twice. A short run hides that, since its log is nearly empty. A real one is on average half of 64 MB,
and one of 48 MB takes 150 ms to parse, and 13 ms to hash. So the launcher hashes the file every time, and parses it only if the hash is new. A cache by modification time would cost less still. But the guard's
safety rests on this answer, and a write can land after its file's time was set.

## What we left

| Option | Outcome |
|---|---|
| Keep aiohttp from parsing the system's authorities as it is imported | Built. It saved 30 to 85 ms in each of three processes, and nothing that showed in the timeline: 1.5, 1.5 and 1.6 s against 2.0, 1.2 and 1.5. It needed a trick with an environment variable, and would have broken any call that trusted aiohttp's default. Not kept. |
| Fork workers from a parent that has imported their code | Not built. By the table it would save 0.7 CPU-seconds, so 0.35 s. But commands find processes by their command lines, and a worker that is restarted cannot be forked from a server with threads, so there would be two ways to start one. |
| A faster heartbeat in etcd, for a shorter election | Not built. The election now ends at about the time that the imports do, and [heartbeats cost CPU all day](etcd-settings.md). |

I expected to find sleeps between the first heartbeat and the first claim. That stretch takes about 0.1 s, as watches carry the news.
But owners are now up so early that they may claim their old shards just before the assigner, which has no fleet time yet, places all shards afresh. That is safe, and wastes about 0.2 s. We left it.

With all of these, and the reader below, six starts on a machine at a load of 35 to 55 opened the doors in 1.8 to 3.2 s, and served the last shard in 3.0 to 3.9. We had no quiet machine for the final code.

The reader starts once the server is ready, and its imports take 0.7 CPU-seconds while shards are replayed and nodes shake hands. It also watches for harm, so we did not delay it further.
