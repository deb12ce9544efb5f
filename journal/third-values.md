# Whose value a setting has

## The problem

The driver trusted its memory of its writes: until one had been seen to finish, any value was its own doing. So it [undid a hotfix](bugs/agent-undoes-a-hotfix.md).

## The rule

A value that is no arm's is somebody else's, in every phase. One function decides that at each reading, before any other rule (`agent/targets/third_values.py`),
and the rules assert that no write goes to such a setting. A stateful property test came first, with five kinds of target, edits, failed readings, writes that
fail half way, and restarts. All five failed on the old rules.

## What failed on the way

- **Judging only what Kubernetes says was asked for.** That fixes the first report, and leaves the same loss on Valkey and behind commands.
- **No exception at all.** A target that caps a value shows the agent's own treatment as a third value, and so does a `--read` that prints a mix after an interrupted
  `--apply`. Treatment would then stay for good. Nothing tells those from an edit, so the exception is kept to the two moments in which they can first show.
- **Deciding only at readings.** After an outage, control is written with no reading, and an edit can also land between a reading and its write. So a write carries
  the values that it may replace. Kubernetes checks them on the very version that it patches. Valkey has no such write, and checks one call earlier.
- **Counting a refused write as made.** The property test found that a treatment which was refused for a third value then claimed that value as its own.
- **Telling the watchdog every value that was read.** Kubernetes' quantities cannot be encoded, so the agent of a CPU request crashed. Only commands need those values.
- **Passing on the last value of a setting that reads as `null`.** A tester showed that a halt then undid the team's deploy of it. Such a setting is now left out, and a flip waits for it.
- **Believing that Kubernetes stores what it is given.** A webhook that pins images made the agent's own treatment a third value, which stayed. Each write's dry run now refuses that.

## What it costs

A write to Valkey takes one more call. A `--read` that prints a marker of its own during a change, in place of `null`, may have that taken for an edit if the first change
did not show it. The agent then waits for an arm's value before it restores control, and `halt` says so. Behind commands, an edit that is made while `--read` fails can still be overwritten, since control must not wait for a reading.
