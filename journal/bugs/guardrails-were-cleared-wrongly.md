# Guardrails were cleared wrongly

**Who found it.** A model tester of verdicts, on a real server or with files.

**How it showed.** Twelve jobs with no failure cleared a margin of one point. Three chosen set-asides cleared a harmed guardrail. Looks at every day cleared harm that was just past its margin in 26 runs of 200. A stated bound on hangs, and a worst case in percent, were too mild.

**Cause.** Each row of a job was a trial of its own. Only the primary metric's best hours were mirrored. Each early look spent 3% afresh. The bound on hangs came from the short pairs alone, and control's error could narrow a percentage.

**Fix.** An unseen failure takes a whole request's denominator. Each guardrail that a set-aside cleared is mirrored. Without holds, all early looks at a stated margin share 2%. The bound on hangs covers the holds, and a worst case is never milder than its own end.

**Tests.** The tests under "A guardrail is cleared wrongly" in `tests/analysis/test_against_a_launch.py`.
