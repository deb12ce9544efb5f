"""Changes whose short blocks mislead, and sound ones to set beside them.

A change turns the arms, by cluster and minute, into its effect as a share of latency. Its sizes and times
are drawn anew for every run, so nothing can be tuned to one of them. The truth is its effect once every
cluster has run it for ever.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from scipy.signal import lfilter

from verification.calibration.layout import Floats, traffic_shares

HOUR = 60
WEEK = 7 * 24 * HOUR


class Response(NamedTuple):
    served: Floats
    launched: Floats | float


Change = Callable[[Floats, Floats, np.random.Generator], Response]
"""Takes the arms by cluster and minute, the treated share of traffic by minute, and a random generator."""


def lagged(array: Floats, minutes: Floats | float) -> Floats:
    """Exponentially smoothed. `minutes` may differ by cluster."""
    kept = np.broadcast_to(np.exp(-1 / np.ravel(minutes)), len(array))
    return np.array([lfilter([1 - each], [1, -each], row) for each, row in zip(kept, array, strict=True)])


def _each(arms: Floats, random: np.random.Generator) -> Floats:
    """A column of factors near 1, by which clusters differ."""
    return random.uniform(0.7, 1.3, (len(arms), 1))


def _minutes_on(arms: Floats) -> Floats:
    """Since the cluster last ran control."""
    clock = np.arange(arms.shape[1])
    return np.asarray(clock - np.maximum.accumulate(np.where(arms == 0, clock, -1), axis=1), np.float64)


def plain(size: float, arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """It settles within a minute."""
    return Response(size * lagged(arms, 0.5), size)


def shared_database(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Every cluster gains, and a database that they share slows with the treated share, not always evenly."""
    gain, cost = -random.uniform(0.01, 0.02), random.uniform(0.035, 0.055) * _each(arms, random)
    load = lagged(share, random.uniform(0.2, 3)) ** random.uniform(1, 3)
    return Response(gain * arms + cost * load, gain + cost)


def slightly_shared(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The same, but the database takes back only a little more than the gain."""
    return Response(-0.01 * arms + 0.015 * share, 0.005)


def saturating_database(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The database copes until nearly all of the traffic is treated."""
    return Response(-0.02 * arms + 0.05 * (share > random.uniform(0.75, 0.95)), 0.03)


def lagging_database(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A backlog builds up in the database, so it takes the gain back over the better part of an hour."""
    return Response(-0.02 * arms + 0.03 * lagged(share, random.uniform(15, 60)), 0.01)


def autoscaler(gain: float, arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Spare capacity gives a gain, until an autoscaler has removed it over some hours."""
    taken = (gain + 0.005) * lagged(arms, random.uniform(2, 4) * HOUR * _each(arms, random))
    return Response(taken - gain * arms, 0.005)


def taken_back(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The same, but the autoscaler takes back exactly the gain."""
    gain = random.uniform(0.01, 0.03)
    return Response(gain * (lagged(arms, random.uniform(2, 4) * HOUR * _each(arms, random)) - arms), 0.0)


def sluggish_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """It follows the mean load of the last six to twelve hours."""
    minutes, total = int(random.uniform(6, 12) * HOUR), arms.cumsum(axis=1)
    recent = (total - np.pad(total, ((0, 0), (minutes, 0)))[:, :-minutes]) / minutes
    return Response(0.025 * recent - 0.02 * arms, 0.005)


def cautious_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """It waits for one to three calm hours, scales down over the next two, and scales up at once."""
    gain, wait = random.uniform(0.01, 0.03), random.uniform(1, 3) * HOUR
    removed = ((_minutes_on(arms) - wait) / (2 * HOUR)).clip(0, 1)
    return Response((gain + 0.005) * removed - gain * arms, 0.005)


def big_clusters_autoscale(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Only the busiest quarter of the clusters, which carry two thirds of the traffic, have an autoscaler."""
    taken = 0.0225 * (np.arange(len(arms)) < len(arms) / 4)[:, None] * (1 if len(arms) > 4 else 1.4)
    return Response(taken * lagged(arms, random.uniform(2, 4) * HOUR) - 0.01 * arms, taken - 0.01)


def biggest_cluster_autoscales(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Only the busiest cluster has one, and there it costs more than the whole fleet gains."""
    taken = 0.015 / traffic_shares(len(arms))[0] * (np.arange(len(arms)) == 0)[:, None]
    return Response(taken * lagged(arms, random.uniform(2, 4) * HOUR) - 0.01 * arms, taken - 0.01)


def shared_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """One pool serves every cluster, and its autoscaler takes hours to turn the gain into a loss."""
    gain, loss = random.uniform(0.01, 0.02), random.uniform(0.01, 0.03)
    return Response((gain + loss) * lagged(share, random.uniform(1, 3) * HOUR) - gain * arms, loss)


def slight_shared_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The same, with a gain and a loss that are both less than the fleet's own noise over such hours."""
    return Response(0.015 * lagged(share, random.uniform(2, 4) * HOUR) - 0.01 * arms, 0.005)


def emptied_cache(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Every flip to treatment starts it cold, and it is better only after an hour or two."""
    cold = np.exp(-_minutes_on(arms) / (random.uniform(1, 3) * HOUR))
    return Response(arms * (random.uniform(0.02, 0.05) * cold - 0.01), -0.01)


def slow_cache(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Worse at first, and better once it has warmed."""
    warm = lagged(arms, random.uniform(1, 3) * HOUR * _each(arms, random))
    return Response(0.01 * arms - 0.02 * warm, -0.01)


def hourly_job(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A gain, except in the first minutes of every hour."""
    minutes = int(random.choice([4, 5, 10, 15, 20]))
    harm = random.uniform(0.02, 0.04) * HOUR / minutes
    effect = np.where(np.arange(arms.shape[1]) % HOUR < minutes, harm, 0.0) - 0.01
    return Response(effect * arms, effect[None])


def costly_flip(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Turning the change off, and sometimes on, has a cost that fades slowly and makes control look worse."""
    flips = np.diff(arms, prepend=0)
    kicks = (flips < 0) + random.uniform(0, 0.4) * (flips > 0)
    minutes = random.uniform(15, 90)
    return Response(0.005 * arms + random.uniform(0.02, 0.05) * minutes * lagged(kicks, minutes), 0.005)


def sudden_leak(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """It leaks memory, which any flip frees. After 30 to 48 hours the memory runs out."""
    return Response(arms * (0.08 * (_minutes_on(arms) > random.uniform(30, 48) * HOUR) - 0.02), 0.06)


def restarted_leak(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The same, in a fleet that is restarted once a week. That frees the memory too, even in a hold."""
    since_restart = (np.arange(arms.shape[1]) + random.integers(WEEK)) % WEEK
    lasts = random.uniform(30, 48) * HOUR
    served = arms * (0.08 * (np.minimum(_minutes_on(arms), since_restart) > lasts) - 0.02)
    return Response(served, 0.08 * (1 - lasts / WEEK) - 0.02)


def steady_leak(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The same, but it costs a little more every day. The truth is that of a launch's first two weeks."""
    return Response(arms * (0.015 * _minutes_on(arms) / (24 * HOUR) - 0.02), 0.015 * 7 - 0.02)


def late_errors(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """For an error rate. It rises by 30% after four to eight hours."""
    return Response(np.where(_minutes_on(arms) > random.uniform(4, 8) * HOUR, 0.3, 0.0), 0.3)


def steering(arms: Floats) -> Floats:
    """The load that a balancer moves onto each cluster, as a share of its own, if it is the faster."""
    return np.asarray(0.1 * lagged(arms - traffic_shares(len(arms)) @ arms, HOUR))


def steered_gain(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A gain of 3%. Where clusters differ, the balancer loads the faster ones until they are nearly alike."""
    return Response(0.25 * steering(arms) - 0.03 * arms, -0.03)


def stepping_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A shared pool is resized on the clock, every two to six hours, for the load since the last time."""
    gain, minutes = random.uniform(0.01, 0.025), int(random.uniform(2, 6) * HOUR)
    clock, total = np.arange(arms.shape[1]), np.insert(share[0].cumsum(), 0, 0)
    resized = (clock - (clock + random.integers(minutes)) % minutes).clip(min=0)
    recent = (total[resized] - total[(resized - minutes).clip(min=0)]) / minutes
    return Response((gain + 0.005) * recent - gain * arms, 0.005)


def chained_lags(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A database's backlog takes part of the gain in minutes. An autoscaler follows it for the rest."""
    gain, part = random.uniform(0.01, 0.03), random.uniform(0.2, 0.5)
    backlog = lagged(share, random.uniform(20, 90))
    taken = part * backlog + (1 - part) * lagged(backlog, random.uniform(2, 4) * HOUR)
    return Response((gain + 0.005) * taken - gain * arms, 0.005)


def late_step(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Nothing happens for four to ten hours. Then a pool is drained, all at once."""
    gain, drained = random.uniform(0.01, 0.025), _minutes_on(arms) > random.uniform(4, 10) * HOUR
    return Response((gain + 0.005) * drained - gain * arms, 0.005)


def lopsided_autoscaler(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """It scales down in minutes and up over hours, so control's blocks pay for what treatment saved."""
    down, up = lagged(share, random.uniform(10, 40)), lagged(share, random.uniform(2, 4) * HOUR)
    return Response(0.025 * np.maximum(down, up) - 0.02 * arms, 0.005)


def split_blame(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A third of the loss is the busiest cluster's, a third each cluster's own, and a third shared."""
    busiest = (np.arange(len(arms)) == 0)[:, None] / traffic_shares(len(arms))[0]
    first, own, shared = (lagged(each, random.uniform(1, 5) * HOUR) for each in (arms, arms, share))
    return Response(0.007 * (busiest * first + own + shared) - 0.016 * arms, 0.007 * (busiest + 2) - 0.016)


def creeping(size: float, arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """For a guardrail. It rises by this share, over two to four hours."""
    return Response(size * lagged(share, random.uniform(2, 4) * HOUR), size)


def slowest_taken_back(gain: float, arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """The hardest gain to tell from one that lasts: a shared pool takes exactly all of it, in four hours."""
    return Response(gain * (lagged(share, 4 * HOUR) - arms), 0.0)


def taken_back_by_hours(
    first: int, last: int, arms: Floats, share: Floats, random: np.random.Generator
) -> Response:
    """Exactly all of it goes, evenly between these hours on treatment."""
    gone = ((_minutes_on(arms) / HOUR - first) / (last - first)).clip(0, 1)
    return Response(0.015 * (gone - arms), 0.0)


def warming_gain(gain: float, arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Each cluster gets there by itself, with a time constant of about two hours."""
    return Response(-gain * lagged(arms, 2 * HOUR * _each(arms, random)), -gain)


def stalls(
    a_day: float, arms: Floats, share: Floats, random: np.random.Generator, gain: float = 0.02
) -> Response:
    """A gain, but the whole fleet stalls for ten minutes so often, which leaves a loss of 1%."""
    onsets = random.poisson(a_day / (24 * HOUR), arms.shape[1:])
    stalled = np.convolve(onsets, np.ones(10))[: len(onsets)]
    return Response(arms * ((gain + 0.01) * 24 * HOUR / (10 * a_day) * stalled - gain), 0.01)


def warmed_and_taken_back(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """A cold start that is plain to see, beside an autoscaler that is not."""
    cold = 0.1 * np.exp(-_minutes_on(arms) / random.uniform(5, 20))
    return Response(arms * (cold - 0.02) + 0.02 * lagged(share, random.uniform(2, 4) * HOUR), 0.0)


def taken_back_at_the_last(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Exactly all of it goes in one step, just within the time to settle."""
    gain, gone = random.uniform(0.015, 0.04), _minutes_on(arms) > random.uniform(10, 12) * HOUR
    return Response(gain * (gone - arms), 0.0)


def daily_resize(arms: Floats, share: Floats, random: np.random.Generator) -> Response:
    """Once a day, a job shrinks each cluster that has had three hours to spare. Control grows it at once."""
    since_the_job = (np.arange(arms.shape[1]) + random.integers(24 * HOUR)) % (24 * HOUR)
    return Response(0.025 * (_minutes_on(arms) > since_the_job + 3 * HOUR) - 0.02 * arms, 0.005)
