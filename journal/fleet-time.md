# Fleet time has a keeper

## Problem

A node's clock error is only a bound if the time that it tracks runs steadily. "What a majority of servers agree on" has to
hold while a server dies, or one wall clock steps. These options were weighed on paper; the fault tests check the chosen one.

## Options

1. **Each server answers with the median of the wall clocks that it can read.** With clocks at -1, 0 and +1 s, losing one server moves
   the median by half a second or more, and every node's interval is then wrong until its next ping. With two left
   and one stepped, there is no answer at all.
2. **Each server averages its peers' fleet clocks.** No leader, but two groups that start apart never know which should give way, and
   the error has no simple bound.
3. **The longest-running server keeps time on its monotonic clock, and the others follow it as nodes do.** Chosen. The followers use the same
   interval code as the SDK. When the keeper dies, the next carries on from the middle of its interval.

The majority still rules: the keeper steers towards the median wall clock at 250 ppm, inside the 500 ppm that nodes allow for,
and jumps only when a majority are within 0.25 s of each other and over 1 s away.

## Details that mattered

- A keeper that was paused must not take the job back: the others have moved on, and its clock has drifted. Its rank is the revision
  at which its unbroken run of heartbeats began, so a lapse sends it to the back.
- My first ledger held seals until a fleet time, and never let its clock go back. One jump forward and back would then have held every block
  until the false time came round. Holds and silence are now measured in `worked_us`, which is monotonic time with a working owner.
- The ledger caps a measurement's time at its arrival. A node that has never reached a server and believes it is 2035 can then
  neither open a future block nor escape the current one.

## Going back

I first let a majority's clocks move fleet time either way. With one server, its own clock is the majority. The independent check stepped it
back 6 s, and healthy nodes lived through the end of a sealed block again: 36,573 measurements were answered late. The simulation found
a second face of it (seed 6713): a `create` that was refused for starting in the past went through when a delayed copy arrived after the step.

Never going back would leave an install stuck in 2035 after one bad NTP answer. So time goes back only when no block has run in the span that it
would repeat and the catalog has been still for a minute, and steers at 250 ppm until then. A restart was another way to go back, so each
heartbeat also stores the time, and a restart begins no earlier.

## Going forward

I had thought a jump forward harmless. On one server, five seconds of a clock 30 days ahead sealed all 1,008 blocks of an experiment empty,
and the rule above then kept time ahead for good.

Waiting for the clock to hold only moves the limit: a clock can be wrong for an hour. But a running server never needs to jump, since fleet time
that lags UTC by a constant harms nobody. So it does not jump across an experiment at all, unless an operator says so. Between experiments it
waits for the clock to hold, because a jump also ages data towards its retention.

A restart has to cross the outage, or the nodes that ran through it would be ahead of the servers. In the same boot the monotonic clock says
how long that was, and each heartbeat stores a reading of it. After a reboot only the wall clock can. I weighed three rules:

| Rule | Its cost |
|---|---|
| Resume where time left off | After every honest outage the nodes' backlogs are in the future, and are excluded. |
| Wait for an operator | An unattended server stays down, and the command needs a server that is up. |
| Believe a clock that holds, up to a day; past that, resume where time left off | Chosen. A clock that stays some hours ahead across a reboot costs those hours' blocks. |
