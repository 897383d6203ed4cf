#!/usr/bin/env python3
"""Explores every state of the reports of one directory's total, which moves between two parents.

Invariant: while the total has no mark, its parent stores it and the other directory stores 0.
Each variant omits one rule, and must violate that. See journal/design/usage-and-quotas.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

MAXIMUM_CHANGE_COUNT = 3
MAXIMUM_BATCH_COUNT = 5
VARIANTS = ("accept_late_batches", "log_parent_after_reply", "ignore_change_during_batch")


class Batch(NamedTuple):
    number: int
    receiver: int
    value: int


class State(NamedTuple):
    parent: int = 0
    total: int = 0
    reported_parent: Optional[int] = None
    is_marked: bool = False
    change_count: int = 0
    # In the leader's memory.
    awaited_batch: Optional[Batch] = None
    # Messages can be delivered late, repeatedly or never.
    batches: frozenset[Batch] = frozenset()
    replies: frozenset[Batch] = frozenset()
    # By receiver: the last batch number and the contribution.
    receivers: tuple[tuple[int, int], ...] = ((0, 0), (0, 0))


def get_reported_value(state: State, receiver: int) -> int:
    return state.total if receiver == state.parent else 0


def prepare_batch(state: State, variant: str) -> State:
    if state.reported_parent is None and state.total == 0:
        return state._replace(is_marked=False)
    receiver = state.parent if state.reported_parent is None else state.reported_parent
    batch = Batch(len(state.batches) + 1, receiver, get_reported_value(state, receiver))
    if variant != "log_parent_after_reply":
        state = state._replace(reported_parent=receiver)
    return state._replace(awaited_batch=batch, batches=state.batches | {batch})


def apply_reply(state: State, batch: Batch, variant: str) -> State:
    if batch.value == 0:
        return state._replace(awaited_batch=None, reported_parent=None)
    is_current = (batch.value == get_reported_value(state, batch.receiver)
                  or variant == "ignore_change_during_batch")
    return state._replace(awaited_batch=None, reported_parent=batch.receiver,
                          is_marked=not is_current)


def list_successors(state: State, variant: str) -> Iterator[State]:
    if state.change_count < MAXIMUM_CHANGE_COUNT:
        changed = state._replace(is_marked=True, change_count=state.change_count + 1)
        yield changed._replace(parent=1 - state.parent)
        yield from (changed._replace(total=total) for total in range(3))
    if state.awaited_batch is not None:
        # A timeout, or another leader, whose batch numbers are higher.
        yield state._replace(awaited_batch=None)
        if state.awaited_batch in state.replies:
            yield apply_reply(state, state.awaited_batch, variant)
    elif state.is_marked and len(state.batches) < MAXIMUM_BATCH_COUNT:
        yield prepare_batch(state, variant)
    for batch in state.batches:
        if batch.number >= state.receivers[batch.receiver][0] or variant == "accept_late_batches":
            receivers = list(state.receivers)
            receivers[batch.receiver] = (batch.number, batch.value)
            replies = state.replies | ({batch} if batch == state.awaited_batch else set())
            yield state._replace(receivers=tuple(receivers), replies=replies)


def count_states(variant: str) -> Optional[int]:
    """Returns None if a state violates the invariant."""
    visited, pending = {State()}, [State()]
    while pending:
        state = pending.pop()
        if not state.is_marked and any(stored != get_reported_value(state, receiver)
                                       for receiver, (_, stored) in enumerate(state.receivers)):
            return None
        successors = set(list_successors(state, variant)) - visited
        visited |= successors
        pending += successors
    return len(visited)


if __name__ == "__main__":
    counts = {variant: count_states(variant) for variant in ("design", *VARIANTS)}
    for name, count in counts.items():
        print(f"{name}: " + ("violated" if count is None else f"holds in {count} states"))
    sys.exit(counts["design"] is None or any(counts[variant] for variant in VARIANTS))
