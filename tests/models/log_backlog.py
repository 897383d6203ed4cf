#!/usr/bin/env python3
"""Explores every state of one node's shared log, while its followers ignore entries for a backlog.

The quorum of group "a" needs this node. Group "b" may lose its quorum for ever.
Invariant: the log is bounded. Liveness: from every state, "a" can append another entry.
See journal/design/log-size.md.
"""
import sys
from typing import Iterator, NamedTuple

COPY_AGE = 3
OVERDUE_AGE = 5
APPENDS_PER_POLL = 2
# Includes the overdue entry, and an uncommitted one of each group.
MAXIMUM_LENGTH = OVERDUE_AGE + APPENDS_PER_POLL + 3
GROUPS = ("a", "b")

# The group, and "uncommitted", "committed" or "flushed".
Entry = tuple[str, str]


class State(NamedTuple):
    log: tuple[Entry, ...] = ()
    groups_with_quorum: tuple[str, ...] = GROUPS
    # The replicas find a backlog only when they poll the log.
    groups_with_backlog: tuple[str, ...] = ()
    appends_since_poll: int = 0


def release_prefix(log: tuple[Entry, ...]) -> tuple[Entry, ...]:
    while log and log[0][1] == "flushed":
        log = log[1:]
    return log


def advance_entries(state: State, group: str, old: str, new: str) -> State:
    log = tuple((group, new) if entry == (group, old) else entry for entry in state.log)
    return state._replace(log=release_prefix(log))


def poll_log(state: State, variant: str) -> State:
    stages = ("committed", "uncommitted") if variant == "counts_uncommitted" else ("committed",)
    owners = {owner for owner, stage in state.log[:-OVERDUE_AGE] if stage in stages}
    return state._replace(groups_with_backlog=tuple(sorted(owners)), appends_since_poll=0)


def can_append(state: State, group: str, variant: str) -> bool:
    has_backlog = bool(state.groups_with_backlog)
    if variant == "limits_only_own_group":
        has_backlog = group in state.groups_with_backlog
    if has_backlog or state.appends_since_poll == APPENDS_PER_POLL:
        return False
    # The leader's congestion limits the uncommitted entries.
    return (group, "uncommitted") not in state.log


def append_entry(state: State, group: str) -> State:
    log = state.log
    # Committed entries are assumed to be too many to copy.
    if len(log) > COPY_AGE and log[0][1] == "uncommitted":
        log = release_prefix(log[1:]) + log[:1]
    return state._replace(log=log + ((group, "uncommitted"),),
                          appends_since_poll=state.appends_since_poll + 1)


def list_steps(state: State, variant: str) -> Iterator[State]:
    yield state._replace(groups_with_quorum=("a",))
    yield poll_log(state, variant)
    for group in GROUPS:
        yield advance_entries(state, group, "committed", "flushed")
        if group in state.groups_with_quorum:
            yield advance_entries(state, group, "uncommitted", "committed")
        if can_append(state, group, variant):
            yield append_entry(state, group)


def find_violation(variant: str) -> str:
    predecessors: dict[State, list[State]] = {State(): []}
    pending = [State()]
    while pending:
        state = pending.pop()
        if len(state.log) > MAXIMUM_LENGTH:
            return "the log exceeds its bound"
        for successor in list_steps(state, variant):
            if successor not in predecessors:
                pending.append(successor)
            predecessors.setdefault(successor, []).append(state)
    pending = [state for state in predecessors if can_append(state, "a", variant)]
    live_states = set(pending)
    while pending:
        new_states = set(predecessors[pending.pop()]) - live_states
        live_states |= new_states
        pending.extend(new_states)
    print(f"{variant}: {len(predecessors)} states")
    return "" if len(live_states) == len(predecessors) else "a group with a quorum is blocked"


def main() -> int:
    has_failed = False
    for variant in ("correct", "counts_uncommitted", "limits_only_own_group"):
        violation = find_violation(variant)
        print(f"{variant}: {violation or 'no violation'}")
        has_failed |= bool(violation) == (variant == "correct")
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
