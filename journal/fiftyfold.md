# Fiftyfold is not steady

This is about release 0.3.0. [Doors](doors.md) has the cause, which was not the block's end, and the cure.

Three runs on a 32-core virtual machine that ran nothing else all ended with exact totals, and none held 100 million a second.

## What we saw

- With twelve sender processes, the rate rose only to about 75 million a second. Twenty senders and a 75 s ramp reached 83 to 114 million in each of the twelve
  seconds before the block ended. So the senders were one limit, but more of them did not stop the fall.
- In all three runs the rate fell at the block's end, which was 20 s into two of them and 35 s into the third. Tenfold dips too, for two seconds, about ten seconds after its own.
- The servers used 7 to 10 cores in the window, with 32 processes among them. That is an average, so single processes may have been full.
- The senders stalled for 16 to 24 s, and used 0.38 to 0.50 CPU-seconds per million over the whole run. In the first two runs that was more than the servers used.
- The 100,000 streams made 410,000 to 520,000 connections. In the first two runs about 200,000 came in a second wave, of about 2,500 a second.
  We did not check whether that wave was the nodes reconnecting or closing.
- The data was in `/dev/shm`. The virtual machine waited 39 and 56 CPU-seconds for its host in the first two runs, and about one at tenfold.

## What to try next

Put the senders on other machines, since here their stalls cannot be told from the servers'. Run once with no block ending, to see whether 100 million holds.
Then profile both sides across a block's end, when every node sends within a few seconds.

## Overload

`--row overload` takes its best rate as capacity, even when its first step is already far above it. In our run it was, so the share of 1.23 that it printed means nothing.
An earlier run on another machine had found a capacity of 56.5 million a second and taken 57.8 at three times that. We do not know why ours took a third as much,
though its host kept it waiting for 33 CPU-seconds. A second try, from `--rate 20e6`, was stopped for lack of time.
