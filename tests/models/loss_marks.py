#!/usr/bin/env python3
"""Explores every state of a temporary file whose writer loses a write, while another worker
repeats the task and a third client renames the file over a frame.

Invariants: a rename that starts after the writer's close does not publish the lost blocks, and a
file that was emptied and written again has no mark. Each variant omits one rule, and must violate
one. See journal/design/loss-marks.md.
"""
import sys
from typing import Iterator, NamedTuple, Optional

BLOCK_COUNT = 2
VARIANTS = ("close_does_not_wait", "mark_ignores_truncation", "any_write_clears_mark",
            "truncation_keeps_mark", "expiry_drops_mark", "empty_file_gets_no_mark",
            "refusal_keeps_old_counter", "append_shortens_mark")


class State(NamedTuple):
    # The shard. The mark covers the blocks from mark_begin on.
    stored_count: int = 0
    was_emptied: bool = False
    mark_begin: int = BLOCK_COUNT
    # The mark of an empty file, which covers its first byte.
    has_first_byte_mark: bool = False
    # A client has emptied the file before the first writer's write, and after its last reply.
    has_unseen_truncation: bool = False
    # The first writer's session was alive at its loss, and has then read the change counter.
    was_refused: bool = False
    # The first writer. lost_begin is None while no write has failed.
    committed_count: int = 0
    lost_begin: Optional[int] = None
    has_pending_mark: bool = False
    is_closed: bool = False
    # The second writer starts after the loss, with or without O_TRUNC.
    repeated_count: Optional[int] = None
    # An append has put another block at this index, which nobody has overwritten yet.
    appended_index: Optional[int] = None
    has_bad_publication: bool = False


def list_first_writer_steps(state: State, variant: Optional[str]) -> Iterator[State]:
    if state.lost_begin is None and state.committed_count == 0:
        yield state._replace(lost_begin=0, has_pending_mark=True, has_unseen_truncation=True)
        # That client has also written the first block.
        rewritten = state._replace(lost_begin=1, stored_count=1, has_pending_mark=True)
        yield rewritten._replace(has_unseen_truncation=True)
        yield rewritten._replace(was_refused=True, has_unseen_truncation=variant == "refusal_keeps_old_counter")
    if state.lost_begin is None and state.committed_count < BLOCK_COUNT:
        count = state.committed_count + 1
        yield state._replace(committed_count=count, stored_count=count)
        failed = state._replace(lost_begin=state.committed_count, has_pending_mark=True)
        yield failed
        # The session expires after the commit, and before its reply.
        yield failed._replace(stored_count=count)
    if state.has_pending_mark and state.lost_begin is not None:
        marked = state
        if not (state.was_emptied or state.has_unseen_truncation) or variant == "mark_ignores_truncation":
            marked = state._replace(mark_begin=min(state.mark_begin, state.lost_begin))
        elif state.stored_count == 0 and variant != "empty_file_gets_no_mark":
            marked = state._replace(has_first_byte_mark=True)
        yield marked._replace(has_pending_mark=False)
        # The session expires, after or before the commit of the mark.
        yield marked
        yield state._replace(has_pending_mark=variant != "expiry_drops_mark")
    has_finished = state.lost_begin is not None or state.committed_count == BLOCK_COUNT
    if has_finished and (not state.has_pending_mark or variant == "close_does_not_wait"):
        yield state._replace(is_closed=True)


def list_second_writer_steps(state: State, variant: Optional[str]) -> Iterator[State]:
    if state.lost_begin is None:
        return
    if state.repeated_count is None:
        if state.is_closed and state.appended_index is None and state.stored_count < BLOCK_COUNT:
            index = state.stored_count
            is_shortened = variant == "append_shortens_mark" and state.mark_begin == index
            yield state._replace(stored_count=index + 1, appended_index=index, mark_begin=state.mark_begin + is_shortened)
        yield state._replace(repeated_count=0)
        begin = state.mark_begin if variant == "truncation_keeps_mark" else BLOCK_COUNT
        yield state._replace(repeated_count=0, was_emptied=True, stored_count=0, mark_begin=begin,
                             has_first_byte_mark=False, appended_index=None)
    elif state.repeated_count < BLOCK_COUNT:
        count = state.repeated_count + 1
        begin = count if state.mark_begin == state.repeated_count else state.mark_begin
        yield state._replace(
            repeated_count=count, stored_count=max(state.stored_count, count),
            appended_index=None if state.appended_index == state.repeated_count else state.appended_index,
            has_first_byte_mark=state.has_first_byte_mark and count > 1,
            mark_begin=BLOCK_COUNT if variant == "any_write_clears_mark" else begin)


def list_successors(state: State, variant: Optional[str]) -> Iterator[State]:
    yield from list_first_writer_steps(state, variant)
    yield from list_second_writer_steps(state, variant)
    # The check holds the inode's lock until the commit. Who empties a file answers for its content.
    # So does one who writes to it after a truncation that an ended session has not seen.
    has_new_writer = state.was_emptied or (state.has_unseen_truncation and not state.was_refused and state.stored_count > 0)
    if state.is_closed and state.mark_begin == BLOCK_COUNT and not state.has_first_byte_mark and not has_new_writer:
        yield state._replace(has_bad_publication=state.stored_count < BLOCK_COUNT or state.appended_index is not None)


def is_correct(variant: Optional[str]) -> bool:
    visited = {State()}
    pending = [State()]
    while pending:
        state = pending.pop()
        has_mark = state.mark_begin < BLOCK_COUNT or (state.has_first_byte_mark and state.stored_count > 0)
        if state.has_bad_publication or (state.was_emptied and has_mark):
            return False
        successors = set(list_successors(state, variant)) - visited
        visited |= successors
        pending += successors
    print(f"{variant or 'the protocol'} is correct in {len(visited)} states")
    return True


if __name__ == "__main__":
    sys.exit(0 if is_correct(None) and not any(map(is_correct, VARIANTS)) else 1)
