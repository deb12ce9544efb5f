"""Whether a target could run an experiment that has not been created. It blocks, and changes nothing."""

from switchback.agent.targets.target import ALLOW_EVICTION, Reading, Target, TargetError, among
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheAnswer, CacheQuestion


def answer(
    target: Target, question: CacheQuestion, observed: Reading | TargetError, converges_us: int
) -> CacheAnswer:
    control = among(target.settings, question.control)
    problem, warning, refusal = "", "", None
    if control:
        try:
            if isinstance(observed, TargetError):
                raise observed
            if observed.unserved:
                problem = f"Nothing would serve its settings: {observed.waits_for}."
            elif found := observed.differences(control):
                problem = f"It is not on control: {found}."
            for name, settings in (question.candidates or {"treatment": question.treatment}).items():
                values = among(target.settings, settings)
                if not (problem or question.may_evict) and (loss := observed.destroys(control, values)):
                    problem = f"The agent would not apply {name}: {loss}. {ALLOW_EVICTION}"
                if values and not problem and (refusal := target.refusal(values)):
                    problem = f"It would refuse {name}: {refusal}"
                if not (problem or warning) and (cost := observed.costs(control, values)):
                    warning = f"Under {name}, {cost}."
        except TargetError as error:
            problem = f"It cannot be read: {error}"
    converges_us += observed.lag_us if isinstance(observed, Reading) else 0
    problem, warning = problem[:MAX_DETAIL_CHARACTERS], warning[:MAX_DETAIL_CHARACTERS]
    return CacheAnswer(question.id, tuple(control), problem, refusal == "", converges_us, warning)
