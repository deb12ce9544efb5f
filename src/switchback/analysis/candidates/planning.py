"""Room in a plan for a screen, before the winner's own test."""

import dataclasses

from msgspec.structs import replace

from switchback.analysis.plans.planning import Plan, Question
from switchback.schedule.candidates import check_room
from switchback.schedule.screen import FEWEST_ROUNDS, short_blocks


def after_screen(question: Question, candidates: int) -> Question:
    """With what a screen leaves of a duration that was given."""
    if candidates == 1 or not (question.duration_us and question.block_us):
        return question
    blocks = question.duration_us // question.block_us // 2 * 2
    check_room(candidates, blocks, question.block_us)
    left = (blocks - short_blocks(candidates, blocks)) // 2 * 2
    return dataclasses.replace(question, duration_us=left * question.block_us)


def screen_us_before(plan: Plan, question: Question, candidates: int) -> int:
    """`plan` is of the winner's test."""
    if candidates == 1:
        return 0
    blocks = max(2 * plan.pairs, (question.duration_us or 0) // plan.block_us // 2 * 2)
    while not FEWEST_ROUNDS * (candidates + 1) <= short_blocks(candidates, blocks) <= blocks - 2 * plan.pairs:
        blocks += 2
    return (blocks - 2 * plan.pairs) * plan.block_us


def with_screen(plan: Plan, screen_us: int) -> Plan:
    grown = "pairs", "duration_us", "measurements", "disk_bytes", "disk_bytes_with_precision"
    whole_us = plan.duration_us + screen_us
    return replace(plan, **{name: getattr(plan, name) * whole_us // plan.duration_us for name in grown})
