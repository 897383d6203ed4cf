#!/usr/bin/env python3
"""Explores every state of one gateway's export cache, beside three moves of two directories.

Invariant: a directory that the cache would authorize is in the export.
Each planted bug must violate it. See journal/design/export-cache.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

ROOT, EXPORT, SEQUENCE, SHOT = range(4)
BUGS = ("move_skips_recall", "reader_ignores_coordinator", "keeps_overtaken_grant",
        "entries_outlast_key", "ignores_expiry", "fence_skips_wait", "search_outlasts_key",
        "trusts_own_clock", "pointer_outlasts_key", "pointer_skips_confirmation")


class Move(NamedTuple):
    directory: int
    destination: int
    is_validated: bool = False


class Search(NamedTuple):
    path: tuple[int, ...]
    has_current_table: bool = True


class Pointer(NamedTuple):
    """A parent pointer that the gateway has read for another request."""
    directory: int
    parent: int
    was_in_export: bool
    has_current_table: bool
    is_confirmed: bool = False


class State(NamedTuple):
    parents: tuple[int, ...] = (ROOT, ROOT, EXPORT, SEQUENCE)
    # Each holds the lock of its directory's parent pointer.
    moves: frozenset[Move] = frozenset()
    remaining_move_count: int = 3
    # At the export root's shard. A new leader adopts it before it admits a change.
    is_granted: bool = False
    has_grant_message: bool = False
    is_fenced: bool = False
    # At the gateway.
    holds_key: bool = False
    is_confirmation_recent: bool = False
    # The confirmation has expired while the gateway's clock was stopped.
    is_expiry_hidden: bool = False
    entries: frozenset[int] = frozenset()
    search: Optional[Search] = None
    pointer: Optional[Pointer] = None
    is_violated: bool = False


def list_ancestors(state: State, directory: int) -> set[int]:
    if directory == ROOT:
        return {ROOT}
    return {directory} | list_ancestors(state, state.parents[directory])


def step_moves(state: State, bug: str) -> Iterator[State]:
    locked = {move.directory for move in state.moves}
    for directory in {SEQUENCE, SHOT} - locked if state.remaining_move_count else ():
        for destination in set(range(4)) - {directory, state.parents[directory]}:
            yield state._replace(moves=state.moves | {Move(directory, destination)},
                                 remaining_move_count=state.remaining_move_count - 1)
    for move in state.moves:
        others = state.moves - {move}
        yield state._replace(moves=others)
        if move.is_validated:
            parents = list(state.parents)
            parents[move.directory] = move.destination
            yield state._replace(parents=tuple(parents), moves=others)
            continue
        destination_path = list_ancestors(state, move.destination)
        checked = list_ancestors(state, state.parents[move.directory]) ^ destination_path
        must_recall = EXPORT in checked and state.is_granted and bug != "move_skips_recall"
        if move.directory not in destination_path and not checked & locked and not must_recall:
            yield state._replace(moves=others | {move._replace(is_validated=True)})


def step_leases(state: State, bug: str) -> Iterator[State]:
    if not state.holds_key and not state.has_grant_message:
        yield state._replace(is_granted=True, has_grant_message=True)
    if state.has_grant_message:
        yield state._replace(has_grant_message=False)
        granted = state._replace(has_grant_message=False, holds_key=True)
        yield granted if bug == "entries_outlast_key" else granted._replace(
            entries=frozenset(),
            search=state.search._replace(has_current_table=False) if state.search else None,
            pointer=state.pointer._replace(has_current_table=False) if state.pointer else None)
    # A recall, an eviction, an expiry and a fence.
    yield state._replace(
        is_granted=False, holds_key=False,
        has_grant_message=state.has_grant_message and bug == "keeps_overtaken_grant")
    yield state._replace(holds_key=False)
    yield state._replace(is_confirmation_recent=False, is_expiry_hidden=False)
    if state.is_confirmation_recent:
        yield state._replace(is_confirmation_recent=False, is_expiry_hidden=True)
    yield state._replace(is_fenced=True)
    if not state.is_fenced:
        yield state._replace(
            is_confirmation_recent=True, is_expiry_hidden=False,
            pointer=state.pointer._replace(is_confirmed=True) if state.pointer else None)
        return
    if not state.is_confirmation_recent or bug == "fence_skips_wait":
        yield state._replace(is_granted=False)
    # A new incarnation.
    yield state._replace(is_fenced=False, is_confirmation_recent=True, holds_key=False,
                         has_grant_message=False, is_expiry_hidden=False)


def step_search(state: State, bug: str) -> Iterator[State]:
    # The client's clock in a request shows a hidden expiry.
    is_confirmed = state.is_confirmation_recent or bug == "ignores_expiry" or (
        state.is_expiry_hidden and bug == "trusts_own_clock")
    if state.holds_key and is_confirmed and any(
            EXPORT not in list_ancestors(state, directory) for directory in state.entries):
        yield state._replace(is_violated=True)
    search = state.search
    if not search:
        for directory in (SEQUENCE, SHOT) if state.holds_key and not state.pointer else ():
            yield state._replace(search=Search((directory,)))
        return
    yield state._replace(search=None)
    last = search.path[-1]
    if last == EXPORT:
        if search.has_current_table or bug == "search_outlasts_key":
            yield state._replace(search=None, entries=state.entries | set(search.path[:-1]))
    elif state.parents[last] not in search.path and (
            bug == "reader_ignores_coordinator"
            or all(move.directory != last or not move.is_validated for move in state.moves)):
        yield state._replace(search=search._replace(path=search.path + (state.parents[last],)))


def step_pointer(state: State, bug: str) -> Iterator[State]:
    pointer = state.pointer
    if not pointer:
        # A search and a pointer interact only through the entries.
        for directory in () if state.search else (SEQUENCE, SHOT):
            if all(move.directory != directory or not move.is_validated for move in state.moves):
                yield state._replace(pointer=Pointer(
                    directory, state.parents[directory], EXPORT in list_ancestors(state, directory),
                    state.holds_key))
        return
    yield state._replace(pointer=None)
    if (state.holds_key and (pointer.parent == EXPORT or pointer.parent in state.entries)
            and (pointer.has_current_table or bug == "pointer_outlasts_key")
            and (pointer.is_confirmed or bug == "pointer_skips_confirmation")):
        yield state._replace(pointer=None, entries=state.entries | {pointer.directory},
                             is_violated=not pointer.was_in_export)


def explore_states(bug: str) -> tuple[int, bool]:
    """Returns the number of visited states, and whether one violates the invariant."""
    pending = [State()]
    visited = set(pending)
    for state in pending:
        if state.is_violated:
            return len(visited), True
        for step in (step_moves, step_leases, step_search, step_pointer):
            successors = set(step(state, bug)) - visited
            visited |= successors
            pending.extend(successors)
    return len(visited), False


def main() -> int:
    has_failed = False
    for bug in ("",) + BUGS:
        state_count, is_violated = explore_states(bug)
        print(f"{bug or 'design'}: {state_count} states, {'violated' if is_violated else 'safe'}")
        has_failed |= is_violated != bool(bug)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
