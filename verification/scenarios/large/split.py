"""What an ordinary A/B test would have found on a plan's requests."""

from concurrent.futures import ProcessPoolExecutor

from switchback.fleet import replay
from switchback.fleet.cache import parse_policy
from verification.scenarios.large.plan import CONTROL, TREATMENT, Plan


def replayed(plan: Plan) -> tuple[float, replay.Estimate]:
    """The truth, and a split by session. Both serve the requests in their numbered order, as no run does."""
    policies = parse_policy(CONTROL), parse_policy(TREATMENT)
    with ProcessPoolExecutor(len(policies)) as pool:
        control, treatment = [pool.submit(replay.hit_rate, plan.fleet, policy) for policy in policies]
        found = replay.session_split(plan.fleet, *policies)
    return treatment.result() - control.result(), found
