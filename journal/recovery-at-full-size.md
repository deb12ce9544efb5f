# Recovery at full size

## The question for separate machines

Nine servers of four cores, in three zones, take 100 million measurements a second from 100,000 streams. One machine can neither send nor take that, and a killed process on it
refuses calls at once, while a lost zone is silent. Version 0.8.0 kept every total, but waited 78 s after all servers had stopped, and fell behind for good after a zone's loss. So we ask of the same machines:

1. Does the new commit path change that?
2. How long do noticing, electing, replaying, reconnecting, draining and sealing each take, beside their limits?
3. Which processes use the CPU meanwhile, and which shards move that need not?

The first run blamed placement for most of the zone's cost. So a second asks whether the six keep up once that is mended, by itself.
