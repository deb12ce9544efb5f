"""Whether a target could run an experiment that has not been created. It blocks, and changes nothing."""

from switchback.agent.targets.target import ALLOW_EVICTION, Reading, Target, TargetError, among
from switchback.wire.vouch import MAX_DETAIL_CHARACTERS, CacheAnswer, CacheQuestion


def answer(
    target: Target, question: CacheQuestion, observed: Reading | TargetError, converges_us: int
) -> CacheAnswer:
    control = among(target.settings, question.control)
    problem, refusal = "", None
    if control:
        try:
            if isinstance(observed, TargetError):
                raise observed
            if found := observed.differences(control):
                problem = f"It is not on control: {found}."
            for name, settings in (question.candidates or {"treatment": question.treatment}).items():
                values = among(target.settings, settings)
                if not (problem or question.may_evict) and (loss := observed.destroys(control, values)):
                    problem = f"The agent would not apply {name}: {loss}. {ALLOW_EVICTION}"
                if values and not problem and (refusal := target.refusal(values)):
                    problem = f"It would refuse {name}: {refusal}"
        except TargetError as error:
            problem = f"It cannot be read: {error}"
    converges_us += observed.lag_us if isinstance(observed, Reading) else 0
    return CacheAnswer(
        question.id, tuple(control), problem[:MAX_DETAIL_CHARACTERS], refusal == "", converges_us
    )
