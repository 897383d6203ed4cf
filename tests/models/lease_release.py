#!/usr/bin/env python3
"""Explores every state of one leased key while its broker or its holder releases it early.

Invariant: once the key's value has changed, neither the client nor its kernel can use a copy.
A key that the gateway itself uses until the end of its confirmation must wait for that.
Timers are numbered in the order of their start, and expire in that order, so a grantor's timer
never ends before the holder's. See journal/design/early-lease-release.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

RENEWAL_COUNT = 2


class State(NamedTuple):
    started_timer: int = 0
    expired_timer: int = 0
    # Messages can be delivered late, repeatedly or never.
    messages: frozenset[tuple[str, int]] = frozenset()
    # The client.
    lease_timer: int = 0
    kernel_timer: int = 0
    has_value: bool = False
    has_applied_recall: bool = False
    # It has an epoch of another registration. If it returns, it is another holder.
    has_left: bool = False
    # The broker. A new incarnation forgets the key and the holder.
    is_replaced: bool = False
    is_stopping: bool = False
    has_key: bool = False
    is_key_granted: bool = False
    holder_timer: int = 0
    gateway_timer: int = 0
    # Set by the recall: the timer until which the broker awaits its acknowledgment.
    revocation_timer: Optional[int] = None
    # The registry.
    registry_timer: int = 0
    listed_timer: int = 0
    unlisted_timer: int = 0
    is_fenced: bool = False
    # The shard.
    has_changed: bool = False
    has_gateway_key_changed: bool = False


def send_message(state: State, name: str, timer: int = 0) -> State:
    return state._replace(messages=state.messages | {(name, timer)})


def list_client_steps(state: State, variant: str) -> Iterator[State]:
    is_kernel_empty = state.kernel_timer <= state.expired_timer
    yield state._replace(has_left=True, has_value=False, lease_timer=0)
    if state.has_left:
        yield state._replace(kernel_timer=0)
        if is_kernel_empty or variant == "release_before_kernel":
            yield send_message(state, "holder_release")
        if variant != "reuse_released_holder":
            return
    if state.started_timer < RENEWAL_COUNT:
        timer = state.started_timer + 1
        yield send_message(state, "renewal", timer)._replace(started_timer=timer)
    if state.has_value:
        yield state._replace(kernel_timer=state.lease_timer)
    else:
        yield state._replace(kernel_timer=0)
    recalled = state._replace(has_value=False, has_applied_recall=True)
    for name, timer in state.messages:
        if name == "grant" and not state.has_applied_recall:
            yield state._replace(has_value=True)
        elif name == "recall":
            yield recalled
        elif name in ("reply", "reply_with_recall") and timer == state.started_timer:
            yield (state if name == "reply" else recalled)._replace(lease_timer=timer)
    if state.has_applied_recall and (is_kernel_empty or variant == "acknowledge_before_kernel"):
        yield send_message(state, "acknowledgment")


def list_broker_steps(state: State, variant: str) -> Iterator[State]:
    yield state._replace(is_stopping=True)
    yield state._replace(is_replaced=True, has_key=False, is_key_granted=False, holder_timer=0)
    is_recalled = state.revocation_timer is not None
    for name, timer in state.messages:
        if state.is_replaced:
            break
        if name == "renewal" and not state.is_stopping:
            yield send_message(state, "confirmation", timer)
        elif name == "confirmed" and not state.is_stopping:
            reply = "reply_with_recall" if is_recalled else "reply"
            yield send_message(state, reply, timer)._replace(
                holder_timer=max(state.holder_timer, timer),
                gateway_timer=max(state.gateway_timer, timer))
        elif name == "acknowledgment":
            yield state._replace(revocation_timer=0)
        elif name == "shard_grant" and not is_recalled:
            if not state.is_stopping or variant == "accept_grant_while_stopping":
                yield state._replace(has_key=True)
    if state.has_key and state.holder_timer > 0:
        yield send_message(state, "grant")._replace(is_key_granted=True)
    if state.has_key:
        yield send_message(state, "recall")._replace(
            has_key=False, is_key_granted=False,
            revocation_timer=state.holder_timer if state.is_key_granted else 0)
    if (state.is_stopping and not state.has_key
            and ((state.revocation_timer or 0) <= state.expired_timer or variant == "skip_wait")
            and (not state.is_replaced or variant == "release_replaced_incarnation")):
        yield send_message(state, "release")


def list_registry_steps(state: State, variant: str) -> Iterator[State]:
    yield state._replace(is_fenced=True)
    # A new leader knows no confirmation.
    yield state._replace(
        registry_timer=state.started_timer, listed_timer=0,
        unlisted_timer=0 if variant == "forget_earlier_holders" else state.started_timer)
    for name, timer in state.messages:
        if name == "confirmation" and not state.is_fenced:
            confirmed = send_message(state, "confirmed", timer)._replace(
                registry_timer=max(state.registry_timer, timer))
            yield confirmed._replace(listed_timer=max(state.listed_timer, timer))
            # Before feature version 5.
            yield confirmed._replace(unlisted_timer=max(state.unlisted_timer, timer))
        elif name == "holder_release":
            yield state._replace(listed_timer=0)
        elif name == "release":
            yield state._replace(is_fenced=True, registry_timer=0, listed_timer=0, unlisted_timer=0)


def list_steps(state: State, variant: str) -> Iterator[State]:
    yield state._replace(expired_timer=min(state.expired_timer + 1, state.started_timer))
    yield from list_client_steps(state, variant)
    yield from list_broker_steps(state, variant)
    yield from list_registry_steps(state, variant)
    if not state.has_changed:
        yield send_message(state, "shard_grant")
    if ((state.is_fenced or variant == "skip_fence")
            and max(state.listed_timer, state.unlisted_timer) <= state.expired_timer):
        yield state._replace(has_changed=True)
        if state.registry_timer <= state.expired_timer or variant == "gateway_key_ends_early":
            yield state._replace(has_changed=True, has_gateway_key_changed=True)


def is_safe(state: State) -> bool:
    if state.has_gateway_key_changed and state.has_key and state.gateway_timer > state.expired_timer:
        return False
    copy_timer = max(state.kernel_timer, state.lease_timer if state.has_value else 0)
    return not state.has_changed or copy_timer <= state.expired_timer


def explore_states(variant: str) -> tuple[str, int]:
    """Returns the verdict and the number of visited states."""
    pending = [State()]
    visited = set(pending)
    while pending:
        state = pending.pop()
        if not is_safe(state):
            return "unsafe", len(visited)
        successors = set(list_steps(state, variant)) - visited
        visited |= successors
        pending += successors
    return "correct", len(visited)


def main() -> int:
    failure_count = 0
    for variant in ("implemented", "skip_wait", "acknowledge_before_kernel",
                    "accept_grant_while_stopping", "release_replaced_incarnation",
                    "release_before_kernel", "reuse_released_holder", "forget_earlier_holders",
                    "skip_fence", "gateway_key_ends_early"):
        verdict, state_count = explore_states(variant)
        print(f"{variant}: {verdict} after {state_count} states")
        failure_count += verdict != ("correct" if variant == "implemented" else "unsafe")
    return failure_count


if __name__ == "__main__":
    sys.exit(main())
