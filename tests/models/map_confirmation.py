#!/usr/bin/env python3
"""Explores every state of one shard's replica sets while a command takes rights away.

Invariant: once the command has succeeded, no node can confirm a map without its change.
A node confirms the newest map of the nodes that answer it, if they are a majority of that map's
replicas. Any subset of the nodes can answer. See journal/bugs/access/stale-map-confirmation.md.
"""
import sys
from itertools import combinations
from typing import Iterator, NamedTuple, Optional

NODES = range(5)
REPLACEMENT_COUNT = 2

ReplicaSet = frozenset[int]


class ClusterMap(NamedTuple):
    replicas: ReplicaSet
    # Each set, with the first version that no longer has it.
    former_sets: frozenset[tuple[int, ReplicaSet]] = frozenset()


class State(NamedTuple):
    # Indexed by version.
    maps: tuple[ClusterMap, ...] = (ClusterMap(frozenset({0, 1, 2})),)
    # Indexed by node. A report can state any version up to this one.
    node_versions: tuple[int, ...] = (0,) * len(NODES)
    command_version: Optional[int] = None
    has_command_succeeded: bool = False


def has_majority(state: State, replicas: ReplicaSet, version: int) -> bool:
    return 2 * sum(state.node_versions[node] >= version for node in replicas) > len(replicas)


def change_map(state: State, replicas: ReplicaSet, variant: str) -> Iterator[State]:
    current = state.maps[-1]
    needed_sets = frozenset((version, nodes) for version, nodes in current.former_sets
                            if not has_majority(state, nodes, version) and variant != "forget_at_next_change")
    added_sets = {(len(state.maps), current.replicas)} if replicas != current.replicas else set()
    for former_sets in {needed_sets, current.former_sets}:
        yield state._replace(maps=state.maps + (ClusterMap(replicas, former_sets | added_sets),))


def list_steps(state: State, variant: str) -> Iterator[State]:
    current = state.maps[-1]
    for node in NODES:
        for version in range(state.node_versions[node] + 1, len(state.maps)):
            yield state._replace(node_versions=state.node_versions[:node] + (version,) + state.node_versions[node + 1:])
    if len(state.maps) - (state.command_version is not None) <= REPLACEMENT_COUNT:
        for leaving in current.replicas:
            for joining in set(NODES) - current.replicas:
                yield from change_map(state, current.replicas - {leaving} | {joining}, variant)
    if state.command_version is None:
        yield from change_map(state._replace(command_version=len(state.maps)), current.replicas, variant)
        return
    # The command judges by any map that it has fetched since its change.
    for fetched in state.maps[state.command_version:]:
        former_sets = [] if variant == "ignore_former_sets" else [nodes for _, nodes in fetched.former_sets]
        if all(has_majority(state, nodes, state.command_version) for nodes in [fetched.replicas, *former_sets]):
            yield state._replace(has_command_succeeded=True)


def list_confirmable_versions(state: State, variant: str) -> Iterator[int]:
    for nodes in combinations(NODES, 2):
        version = max(state.node_versions[node] for node in nodes)
        if state.maps[version].replicas.issuperset(nodes):
            yield version
    # The controller has answered.
    yield min(state.node_versions) if variant == "ignore_controller_version" else len(state.maps) - 1


def explore_states(variant: str) -> tuple[str, int]:
    """Returns the verdict and the number of visited states."""
    pending = [State()]
    visited = set(pending)
    while pending:
        state = pending.pop()
        if state.has_command_succeeded and min(list_confirmable_versions(state, variant)) < (state.command_version or 0):
            return "unsafe", len(visited)
        successors = set(list_steps(state, variant)) - visited
        visited |= successors
        pending += successors
    return "correct", len(visited)


def main() -> int:
    failure_count = 0
    for variant in ("implemented", "ignore_controller_version", "ignore_former_sets", "forget_at_next_change"):
        verdict, state_count = explore_states(variant)
        print(f"{variant}: {verdict} after {state_count} states")
        failure_count += verdict != ("correct" if variant == "implemented" else "unsafe")
    return failure_count


if __name__ == "__main__":
    sys.exit(main())
