# A treatment that failed 30% of requests shipped

## The problem

The middleware records `error` and `abandoned` on every row, but only the metrics in the file were sealed and judged. With the
manual's first file, which lists a latency, a treatment that answered three requests in ten with a quick 500 got a bare "Ship it".

## Options

| Option | Why not, or why |
|---|---|
| A warning from `create --check` | The default would still be wrong, and nobody has to run the check. |
| The command adds them as it reads the file | The API would bypass it, and an unchanged file would become an edit of every running experiment. |
| A second list of metrics beside the file's | The verdict, the harm watch, a cut-off node's thresholds and a screen would each have to remember it. One that forgot would not guard. |
| The servers add them to `metrics`, marked `implied` | Chosen. Everything that guards a listed metric guards these, and code that forgets the mark errs by asking too much. |

## What the mark changes

Nobody promised to record an implied metric, so only the complaints about absence heed it: `status` does not call it blind, a
cluster may lack it, and it never stands for the traffic. The verdict leaves it out only when it has nothing to say, which is no value
but 0, in too few pairs for numbers. "Too few values" alone would have dropped an `error` that is recorded only on failures, and only
under treatment.

It has no margin. A fixed one, such as a request in a thousand, could never be proved by a short run on a service that fails 2% of
the time, while the default rule widens with the noise.

An experiment that exists gains none, since that would be a new rule for numbers that could be seen. The limits on metrics count only
the file's own, so a file that was accepted still is.
