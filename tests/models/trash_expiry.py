#!/usr/bin/env python3
"""Explores every state of one file that is removed, restored, expired and reclaimed.

Invariants: a linked or trashed file is not reclaimed, and an expired one is not linked again.
Each variant omits one rule, and must violate one. See journal/design/trash.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

MAXIMUM_SEQUENCE = 3
VARIANTS = ("check_omits_sequence", "expiry_takes_no_lock", "reclaimer_ignores_trash")


class State(NamedTuple):
    is_linked: bool = False
    trash_sequence: int = 0
    last_sequence: int = 0
    # The file starts as an anonymous one, which a reclamation cycle can list before its link.
    awaits_first_link: bool = True
    is_orphan: bool = True
    is_listed: bool = False
    has_expired: bool = False
    is_reclaimed: bool = False
    # What a restoration has read, and whether it has passed its check and holds the inode's lock.
    planned_sequence: int = 0
    is_locked: bool = False


def list_successors(state: State, variant: Optional[str]) -> Iterator[State]:
    if state.is_reclaimed:
        return
    if state.awaits_first_link:
        yield state._replace(awaits_first_link=False, is_orphan=False, is_linked=True)
    if state.is_linked and not state.is_locked and state.last_sequence < MAXIMUM_SEQUENCE:
        sequence = state.last_sequence + 1
        yield state._replace(is_linked=False, trash_sequence=sequence, last_sequence=sequence)
    if state.trash_sequence and not state.is_locked:
        yield state._replace(planned_sequence=state.trash_sequence)
    if state.planned_sequence and not state.is_linked and (
            variant == "check_omits_sequence" or state.planned_sequence == state.trash_sequence):
        yield state._replace(is_locked=True)
    if state.is_locked:
        yield state._replace(is_locked=False, planned_sequence=0)
        yield state._replace(is_locked=False, planned_sequence=0, is_linked=True, trash_sequence=0)
    if state.trash_sequence and (not state.is_locked or variant == "expiry_takes_no_lock"):
        yield state._replace(trash_sequence=0, is_orphan=True, has_expired=True)
    if state.is_orphan:
        yield state._replace(is_listed=True)
    if state.is_listed:
        is_kept = state.is_linked or (
            state.trash_sequence != 0 and variant != "reclaimer_ignores_trash")
        yield state._replace(is_listed=False, is_orphan=False, is_reclaimed=not is_kept)


def is_correct(variant: Optional[str]) -> bool:
    visited = {State()}
    pending = [State()]
    while pending:
        state = pending.pop()
        if (state.has_expired and state.is_linked) or (
                state.is_reclaimed and (state.is_linked or state.trash_sequence)):
            return False
        successors = set(list_successors(state, variant)) - visited
        visited |= successors
        pending += successors
    print(f"{variant or 'the protocol'} is correct in {len(visited)} states")
    return True


if __name__ == "__main__":
    sys.exit(0 if is_correct(None) and not any(map(is_correct, VARIANTS)) else 1)
