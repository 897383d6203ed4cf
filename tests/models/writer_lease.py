#!/usr/bin/env python3
"""Explores every state of a writer's lease on the name of its new file, which is not built.

Invariant: while the writer's lease is valid, its cached version of the file is the committed one.
Each planted bug must violate it. See journal/design/writer-lease.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

LEASE_TICKS = 2
MAXIMUM_VERSION = 4
BUGS = ("change_skips_wait", "new_leader_skips_wait", "timed_from_reply", "replay_grants",
        "grant_beside_intent", "own_change_keeps_lease", "keeps_overtaken_grant")


class Write(NamedTuple):
    # Of the lease, counted from the first transmission.
    remaining_ticks: int = LEASE_TICKS
    committed_version: Optional[int] = None
    is_granted: bool = False
    is_overtaken: bool = False


class State(NamedTuple):
    version: int = 0
    # At the inode's shard. Another session's rename is admitted as an intent, and commits later.
    hold_ticks: int = 0
    has_intent: bool = False
    # At the writer.
    write: Optional[Write] = None
    cached_version: int = 0
    lease_ticks: int = 0


def step_shard(state: State, bug: str) -> Iterator[State]:
    if state.has_intent:
        yield state._replace(has_intent=False, version=state.version + 1)
    elif state.hold_ticks == 0 or bug == "change_skips_wait":
        yield state._replace(has_intent=True)
    # A new leader has the intents and the replies, but not the holds.
    yield state._replace(hold_ticks=0 if bug == "new_leader_skips_wait" else LEASE_TICKS)
    write = state.write
    if write and write.committed_version is None:
        is_granted = not state.has_intent or bug == "grant_beside_intent"
        yield state._replace(
            version=state.version + 1, hold_ticks=LEASE_TICKS if is_granted else state.hold_ticks,
            write=write._replace(committed_version=state.version + 1, is_granted=is_granted))
    elif write:
        # The reply is lost, and the lease would count from the resend.
        yield state._replace(write=write._replace(
            remaining_ticks=LEASE_TICKS, is_granted=write.is_granted and bug == "replay_grants"))


def step_writer(state: State, bug: str) -> Iterator[State]:
    write = state.write
    if not write:
        yield state._replace(write=Write(), lease_ticks=0)
    elif write.committed_version is not None:
        is_leased = write.is_granted and (not write.is_overtaken or bug == "keeps_overtaken_grant")
        lease_ticks = LEASE_TICKS if bug == "timed_from_reply" else write.remaining_ticks
        yield state._replace(write=None, cached_version=write.committed_version,
                             lease_ticks=lease_ticks if is_leased else 0)
    # The writer's own rename, which waits for nothing.
    yield state._replace(version=state.version + 1,
                         write=write._replace(is_overtaken=True) if write else None,
                         lease_ticks=state.lease_ticks if bug == "own_change_keeps_lease" else 0)


def step_clocks(state: State, _bug: str) -> Iterator[State]:
    write = state.write
    expired = state._replace(
        lease_ticks=max(state.lease_ticks - 1, 0),
        write=write._replace(remaining_ticks=max(write.remaining_ticks - 1, 0)) if write else None)
    # The leader's clock may stop, but never runs ahead.
    yield expired
    yield expired._replace(hold_ticks=max(state.hold_ticks - 1, 0))


def explore_states(bug: str) -> tuple[int, bool]:
    """Returns the number of visited states, and whether one violates the invariant."""
    pending = [State()]
    visited = set(pending)
    for state in pending:
        if state.lease_ticks > 0 and state.cached_version != state.version:
            return len(visited), True
        for step in (step_shard, step_writer, step_clocks):
            successors = {successor for successor in step(state, bug)
                          if successor.version <= MAXIMUM_VERSION} - visited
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
