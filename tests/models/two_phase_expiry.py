#!/usr/bin/env python3
"""Explores every state of the expiry of one session that holds a lock file.

Invariant: once the lock has been granted again, no shard accepts a change of the session.
Liveness: every state can reach that grant. See journal/design/lock-covers-other-files.md.
"""
import sys
from typing import Iterator, NamedTuple

LOCK_SHARD, DATA_SHARD, NEW_SHARD = range(3)


class State(NamedTuple):
    is_upgraded: bool
    shard_count: int = 2
    # In the map of the home shard's leader.
    known_shard_count: int = 2
    has_ended: bool = False
    proposed_fences: frozenset[int] = frozenset()
    logged_fences: frozenset[int] = frozenset()
    # Recovered shards that have not fetched the expired sessions yet.
    recovering_shards: frozenset[int] = frozenset()
    # Messages can be delivered late, repeatedly or never.
    requests: frozenset[int] = frozenset()
    replies: frozenset[int] = frozenset()
    has_confirmation_message: bool = False
    # In the memory of the leaders of the home shard and of the lock's shard.
    acknowledgements: frozenset[int] = frozenset()
    is_confirmed: bool = False
    is_granted: bool = False
    was_granted_before_upgrade: bool = False
    # A forced recovery of the home shard has not ended its sessions yet.
    is_home_recovering: bool = False
    # The controller has been told that the session is live, so it opens NEW_SHARD without a fence.
    has_empty_listing: bool = False
    is_new_shard_open: bool = False


def list_shard_steps(state: State, shard: int, variant: str) -> Iterator[State]:
    if state.has_ended and shard < state.known_shard_count:
        yield state._replace(requests=state.requests | {shard})
    if shard in state.requests:
        yield state._replace(proposed_fences=state.proposed_fences | {shard})
    if shard in state.proposed_fences:
        yield state._replace(logged_fences=state.logged_fences | {shard})
    if shard in (state.proposed_fences if variant == "reply_before_commit" else state.logged_fences):
        yield state._replace(replies=state.replies | {shard})
    if shard in state.replies:
        yield state._replace(acknowledgements=state.acknowledgements | {shard})
    new_leader = state._replace(
        proposed_fences=state.proposed_fences - ({shard} - state.logged_fences),
        is_confirmed=state.is_confirmed and shard != LOCK_SHARD)
    yield new_leader
    # A forced recovery from a survivor without the fence.
    yield new_leader._replace(
        proposed_fences=state.proposed_fences - {shard}, logged_fences=state.logged_fences - {shard},
        recovering_shards=state.recovering_shards | {shard})
    if shard in state.recovering_shards:
        yield state._replace(
            has_ended=True, proposed_fences=state.proposed_fences | {shard},
            logged_fences=state.logged_fences | {shard},
            recovering_shards=state.recovering_shards - {shard})


def list_controller_steps(state: State, variant: str) -> Iterator[State]:
    has_new_shard = state.shard_count > NEW_SHARD
    if (has_new_shard or variant == "listing_before_creation") and (
            not state.is_home_recovering or variant == "recovering_home_lists"):
        if not state.has_ended:
            yield state._replace(has_empty_listing=True)
        elif has_new_shard:
            yield state._replace(requests=state.requests | {NEW_SHARD})
    if has_new_shard and (state.has_empty_listing or NEW_SHARD in state.replies or not state.is_upgraded
                          or variant == "shard_opens_without_fences"):
        yield state._replace(is_new_shard_open=True, has_empty_listing=False)


def list_steps(state: State, variant: str) -> Iterator[State]:
    yield state._replace(is_upgraded=True)
    yield state._replace(has_ended=True, is_home_recovering=False)
    yield state._replace(known_shard_count=state.shard_count)
    yield state._replace(shard_count=NEW_SHARD + 1)
    yield from list_controller_steps(state, variant)
    # A new leader of the home shard, and its forced recovery from a survivor without the expiry.
    new_leader = state._replace(acknowledgements=frozenset(), replies=frozenset(),
                                known_shard_count=NEW_SHARD)
    yield new_leader
    yield new_leader._replace(has_ended=False, is_home_recovering=True)
    for shard in range(state.shard_count):
        yield from list_shard_steps(state, shard, variant)
    required_count = state.known_shard_count if variant == "trust_own_map" else state.shard_count
    if state.is_upgraded and state.acknowledgements >= set(range(required_count)):
        yield state._replace(has_confirmation_message=True)
    if state.has_confirmation_message:
        yield state._replace(is_confirmed=True)
    may_purge = state.is_confirmed or not state.is_upgraded or variant == "one_phase"
    if LOCK_SHARD in state.logged_fences and may_purge and not state.is_granted:
        yield state._replace(is_granted=True, was_granted_before_upgrade=not state.is_upgraded)


def is_safe(state: State, variant: str) -> bool:
    refusing_shards = state.logged_fences
    if variant != "recovered_shard_serves":
        refusing_shards |= state.recovering_shards
    if not state.is_new_shard_open:
        refusing_shards |= {NEW_SHARD}
    # Beside nodes of release 0.4.0, a lock fences only its own shard.
    shard_count = 1 if state.was_granted_before_upgrade else state.shard_count
    return not state.is_granted or refusing_shards >= set(range(shard_count))


def explore_states(variant: str) -> tuple[str, int]:
    """Returns the verdict and the number of visited states."""
    pending = [State(is_upgraded=False), State(is_upgraded=True)]
    predecessors: dict[State, list[State]] = {state: [] for state in pending}
    while pending:
        state = pending.pop()
        if not is_safe(state, variant):
            return "unsafe", len(predecessors)
        for successor in set(list_steps(state, variant)):
            if successor not in predecessors:
                pending.append(successor)
            predecessors.setdefault(successor, []).append(state)
    state_count = len(predecessors)
    pending = [state for state in predecessors if state.is_granted]
    while pending:
        pending += predecessors.pop(pending.pop(), [])
    return "deadlock" if predecessors else "correct", state_count


def main() -> int:
    failure_count = 0
    for variant in ("implemented", "one_phase", "reply_before_commit", "trust_own_map",
                    "recovered_shard_serves", "shard_opens_without_fences", "listing_before_creation",
                    "recovering_home_lists"):
        verdict, state_count = explore_states(variant)
        print(f"{variant}: {verdict} after {state_count} states")
        failure_count += verdict != ("correct" if variant == "implemented" else "unsafe")
    return failure_count


if __name__ == "__main__":
    sys.exit(main())
