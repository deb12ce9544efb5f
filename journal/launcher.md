# The launcher and `up`

Users kill, pause and wipe servers and then run `up`, so `up` must know what is really running.

| Question | Choice | Why not the other way |
|---|---|---|
| Which processes are a server's? | Those with its bundle's path in their command line | A pid file goes stale, and misses a child started just before its launcher was killed. Start times move when the clock steps. |
| Do children die with their launcher? | No. The next launcher ends them. | A launcher's crash would stop a healthy server, and a script that kills each pid in turn would find some already gone. |
| One supervisor, or one a server? | One a server, the same program under `up` and systemd | Local tests then run the guard exactly as real machines do, over TLS. A killed server also stays down. |
| Which ports? | Five in a row, at random below 32,000 | The kernel lends higher ports to outgoing connections, which could take one while its server is down. |
| When do certificates expire? | Never. They are rotated by command. | An expiry turns a stepped clock, or a forgotten date, into an outage of every link. |

These were argued, not measured. The cost was measured: three launchers together use 0.2% of a core, and each holds 45 MiB.

A server keeps away from etcd until etcd confirms that it has not been removed, since one heartbeat would enrol it again.
[It starts meanwhile.](quick-start.md)

Rolling the servers' token would need them to accept two tokens. They accept one, so that rotation restarts them together: 6.5 s for the whole command.

One run put it all under a small fleet (40 nodes, 20,000 requests a second): a step of certificate rotation (15 s), removing a live etcd member (21 s),
rotating the token, adding a server, and removing a killed one (81 s, of which repair waits 60). Each removed disk was deleted at once.
All 3,205,585 measurements were acknowledged, and `audit` matched all 112 seals.

## Rules that the manual gives without their reasons

- etcd 3.5.0 to 3.5.5 are refused because they can corrupt a member. Of 3.6 and 3.7 we have only read the source.
- The install's certificates never expire, so that a wrong clock cannot lock a machine out.
- Each release is installed in its own folder, because a running server still loads code from the one that it started from.
- A server shuts its port for nodes while it is starting or cut off, so a load balancer needs only a TCP health check.

## Copied, moved and emptied folders

`up` took any launcher that answered at its port with its certificates for its own, so a copy of a running install was "ready", and a halt
there halted the original. It found processes by the path in their command line, so after a move `down` found none. And an install whose data
had gone looked just like a new one.

| Option for copies | Verdict |
|---|---|
| Write the folder's path into the install | A moved folder, or a cold copy of a lost one, is a fair thing to start. And it says nothing when the copy runs and the original is asked. |
| Give a copy new ports and secrets | etcd's members are known by their addresses, and on S3 both would expire each other's objects. |
| Ask who holds the lock on the bundle's folder | Chosen. A lock follows a move and not a copy. If nobody holds it and the port answers, the answer is another folder's. |

A launcher now ends when its folder is no longer at its path. Writing that showed a worse fault: after a move, the segment store made its old
folder again and wrote there, while SQLite went on committing to the file that had moved. The store now refuses to make a parent folder twice.

The note that an install has had data is in the bundle, since a note beside the data would vanish with it.
