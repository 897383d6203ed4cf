#!/usr/bin/env python3
"""A random model of chunk labels and of the rebinding after a forced recovery.

One file has three bytes. The model checks two properties when a recovery has finished:
an extent gives only a value that the byte has had, and a byte that no client has changed since
the survivor's state has its value. It then removes one rule at a time, and expects a violation.
"""

import random
import sys
from dataclasses import dataclass, field, replace
from operator import itemgetter

OFFSETS = range(3)
# For each rule, a seed that fails without it, and whether that run can lose chunks to disk faults.
RULES = {"commit_plan": (459, True), "compare_stamps": (3410, True), "match_source": (334, True),
         "use_logged_plan": (1450, True), "revert_rewrite": (52628, True),
         "drop_hidden_extent": (69, True), "suspend_verdicts": (1147, True),
         "keep_earlier_recovery": (549, True), "keep_plans": (3029, True),
         "prefer_newest": (19968, False), "log_moved_tail": (40580, True),
         "log_rebinding": (634_911, True)}

Stamp = tuple[int, int]


class Violation(Exception):
    pass


@dataclass(frozen=True, eq=False)
class Chunk:
    data: dict[int, int]
    write_epoch: int
    # The label. A client's chunk has no labelled offsets.
    labelled_offsets: frozenset[int] = frozenset()
    stamp: Stamp = (0, 0)
    change_counter: int = 0


@dataclass(frozen=True, eq=False)
class Rebinding:
    offset: int
    original: Chunk
    replacement: Chunk
    is_identical: bool


@dataclass(frozen=True, eq=False)
class Plan:
    source: dict[int, Chunk]
    result: Chunk | None = None
    moved_tail: dict[int, int] = field(default_factory=dict)
    rebinding: Rebinding | None = None


@dataclass(frozen=True, eq=False)
class State:
    """The rows of the shard after one log entry."""
    extents: dict[int, Chunk] = field(default_factory=dict)
    tail: dict[int, int] = field(default_factory=dict)
    change_counter: int = 0
    last_stamp: Stamp = (0, 0)
    plans: dict[Stamp, Plan] = field(default_factory=dict)
    write_epoch: int = 0
    # The first write epoch after each unfinished recovery, and its survivor's last_stamp.
    recoveries: tuple[tuple[int, Stamp], ...] = ()
    # Not stored: the value that each byte must have.
    content: tuple[int, ...] = (0,) * len(OFFSETS)


@dataclass
class Survivor:
    log: list[State]
    changed_offsets: set[int] = field(default_factory=set)


class Model:
    def __init__(self, seed: int, rules: set[str]) -> None:
        self.random = random.Random(seed)
        self.rules = rules
        self.log = [State()]
        self.committed_count = 1
        self.term = 1
        self.last_number = 0
        self.chunks: list[Chunk] = []
        self.rewrites: list[Chunk] = []
        self.survivors: list[Survivor] = []
        self.past_values = {(offset, 0) for offset in OFFSETS}
        # The bytes that an unfinished or finished recovery may have changed or lost.
        self.damaged_offsets: set[int] = set()
        self.recovery_count = 0
        self.has_lost_chunk = False

    def issue_number(self) -> int:
        self.last_number += 1
        return self.last_number

    def change_byte(self, state: State, offset: int, value: int) -> None:
        content = state.content[:offset] + (value,) + state.content[offset + 1:]
        self.log.append(replace(state, content=content, change_counter=self.issue_number()))

    def write_or_erase_byte(self) -> None:
        state = self.log[-1]
        offset, value = self.random.choice(OFFSETS), self.issue_number()
        extents, tail = dict(state.extents), dict(state.tail)
        kind = self.random.choice(["chunk", "chunk", "tail", "hole"])
        tail.pop(offset, None)
        if kind == "tail":
            tail[offset] = value
        elif kind == "chunk":
            extents[offset] = Chunk({offset: value}, state.write_epoch)
            self.chunks.append(extents[offset])
        else:
            extents.pop(offset, None)
            value = 0
        self.change_byte(replace(state, extents=extents, tail=tail), offset, value)

    def move_tail(self) -> None:
        state = self.log[-1]
        self.chunks.append(Chunk(state.tail, state.write_epoch))
        extents = state.extents | dict.fromkeys(state.tail, self.chunks[-1])
        plans = dict(state.plans)
        if "log_moved_tail" in self.rules:
            plans[self.term, self.issue_number()] = Plan({}, self.chunks[-1], state.tail)
        self.log.append(replace(state, extents=extents, tail={}, plans=plans))

    def commit_log(self) -> None:
        for state in self.log[self.committed_count:]:
            self.past_values |= set(enumerate(state.content))
            for survivor in self.survivors:
                if state not in survivor.log:
                    survivor.changed_offsets |= {
                        offset for offset in OFFSETS
                        if state.content[offset] != survivor.log[-1].content[offset]}
        self.committed_count = len(self.log)

    def plan_rewrite(self) -> None:
        state = self.log[-1]
        source = {offset: chunk for offset, chunk in state.extents.items()
                  if chunk in self.chunks and self.random.random() < 0.8}
        stamp = (self.term, self.issue_number())
        self.log.append(replace(state, last_stamp=stamp, plans=state.plans | {stamp: Plan(source)}))
        if "commit_plan" in self.rules:
            self.commit_log()
        offsets = frozenset(source) - set(state.tail)
        data = {offset: chunk.data[offset] for offset, chunk in source.items()}
        self.chunks.append(Chunk(data, state.write_epoch, offsets, stamp, state.change_counter))
        self.rewrites.append(self.chunks[-1])

    def apply_rewrite(self) -> None:
        if not self.rewrites:
            return
        state = self.log[-1]
        result = self.rewrites.pop(self.random.randrange(len(self.rewrites)))
        source = state.plans[result.stamp].source
        extents = {offset: result if source.get(offset) is chunk else chunk
                   for offset, chunk in state.extents.items()}
        plans = state.plans | {result.stamp: Plan(source, result)}
        self.log.append(replace(state, extents=extents, plans=plans))

    def erase_plans(self) -> None:
        self.commit_log()
        state = self.log[-1]
        keeps_old_plans = state.recoveries and "keep_plans" in self.rules
        running_stamps = [chunk.stamp for chunk in self.rewrites]
        self.log.append(replace(state, plans={
            stamp: plan for stamp, plan in state.plans.items()
            if stamp in running_stamps or (keeps_old_plans and stamp[0] < self.term)}))

    def collect_garbage(self) -> None:
        self.commit_log()
        state = self.log[-1]
        is_suspended = state.recoveries and "suspend_verdicts" in self.rules
        self.chunks = [chunk for chunk in self.chunks
                       if chunk in state.extents.values() or chunk in self.rewrites
                       or (is_suspended and chunk.write_epoch < state.write_epoch)
                       or self.random.random() < 0.2]

    def lose_chunk(self) -> None:
        if self.chunks and self.random.random() < 0.1:
            self.chunks.pop(self.random.randrange(len(self.chunks)))
            self.has_lost_chunk = True

    def change_leader(self) -> None:
        del self.log[self.random.randint(self.committed_count, len(self.log)):]
        self.commit_log()
        self.term += 1
        self.rewrites = []

    def stop_replica(self) -> None:
        log = self.log[:self.random.randint(self.committed_count, len(self.log))]
        uncommitted_offsets = {
            offset for offset in OFFSETS for state in log[self.committed_count - 1:]
            if state.content[offset] != log[-1].content[offset]}
        self.survivors.append(Survivor(log, self.damaged_offsets | uncommitted_offsets))

    def force_recovery(self) -> None:
        if not self.survivors:
            return
        survivor = self.random.choice(self.survivors)
        self.damaged_offsets = survivor.changed_offsets
        self.recovery_count += 1
        self.survivors = []
        self.log = list(survivor.log)
        self.term += 1
        self.rewrites = []
        state = self.log[-1]
        write_epoch = self.issue_number()
        earlier = state.recoveries if "keep_earlier_recovery" in self.rules else ()
        self.log.append(replace(state, write_epoch=write_epoch,
                                recoveries=earlier + ((write_epoch, state.last_stamp),)))
        self.committed_count = 0
        self.commit_log()

    def list_replacements(self, state: State, offset: int,
                          missing: Chunk) -> list[tuple[Chunk, bool]]:
        """Returns each chunk, and whether it is certain to have the same value."""
        for logged in state.plans.values():
            if logged.result is missing and logged.moved_tail:
                self.chunks.append(Chunk(logged.moved_tail, state.write_epoch))
                return [(self.chunks[-1], True)]
        threshold = next((stamp for write_epoch, stamp in state.recoveries
                          if missing.write_epoch < write_epoch), (self.term + 1, 0))
        candidates = [(plan.source[offset], True) for plan in state.plans.values()
                      if plan.result is missing and plan.source[offset] in self.chunks
                      and "revert_rewrite" in self.rules]
        for chunk in self.chunks:
            if offset not in chunk.labelled_offsets:
                continue
            plan = state.plans.get(chunk.stamp) if "use_logged_plan" in self.rules else None
            if plan and (plan.source[offset] is missing or "match_source" not in self.rules):
                candidates.append((chunk, True))
            elif chunk.stamp > threshold or "compare_stamps" not in self.rules:
                candidates.append((chunk, chunk.change_counter == state.change_counter))
        for stamp, logged in state.plans.items():
            rebinding = logged.rebinding
            if rebinding and rebinding.offset == offset and rebinding.replacement is missing:
                other_plans = {key: plan for key, plan in state.plans.items() if key != stamp}
                earlier = self.list_replacements(replace(state, plans=other_plans), offset,
                                                 rebinding.original)
                candidates += [(chunk, is_identical and rebinding.is_identical)
                               for chunk, is_identical in earlier]
        return candidates

    def find_replacement(self, state: State, offset: int) -> tuple[Chunk, bool] | None:
        candidates = self.list_replacements(state, offset, state.extents[offset])
        candidates.sort(key=lambda candidate: candidate[0].stamp,
                        reverse="prefer_newest" in self.rules)
        return max(candidates, key=itemgetter(1)) if candidates else None

    def rebind_extent(self, offset: int) -> None:
        state = self.log[-1]
        if offset not in state.extents or state.extents[offset] in self.chunks:
            return
        extents = dict(state.extents)
        if offset in state.tail:
            if "drop_hidden_extent" in self.rules:
                del extents[offset]
                self.log.append(replace(state, extents=extents))
        elif replacement := self.find_replacement(state, offset):
            extents[offset], is_identical = replacement
            value = extents[offset].data[offset]
            if (offset, value) not in self.past_values and value != state.content[offset]:
                raise Violation(f"offset {offset} never had the value {value}")
            if is_identical and value != state.content[offset]:
                raise Violation(f"offset {offset} changes without a report")
            # After the loss of a chunk, a label from an earlier discarded log may be the newest.
            if (offset not in self.damaged_offsets and value != state.content[offset]
                    and (self.recovery_count == 1 or not self.has_lost_chunk)):
                raise Violation(f"unchanged offset {offset} gets another value")
            if "log_rebinding" in self.rules:
                plan = Plan({}, rebinding=Rebinding(offset, state.extents[offset], *replacement))
                state = replace(state, plans=state.plans | {(self.term, self.issue_number()): plan})
            if is_identical:
                self.log.append(replace(state, extents=extents))
            else:
                self.change_byte(replace(state, extents=extents), offset, value)

    def rebind_one_extent(self) -> None:
        if self.log[-1].recoveries:
            self.rebind_extent(self.random.choice(OFFSETS))

    def finish_recovery(self) -> None:
        if not self.log[-1].recoveries:
            return
        for offset in OFFSETS:
            self.rebind_extent(offset)
        for offset, chunk in self.log[-1].extents.items():
            if not (chunk in self.chunks or offset in self.damaged_offsets or self.has_lost_chunk):
                raise Violation(f"unchanged offset {offset} is lost")
        self.log.append(replace(self.log[-1], recoveries=()))

    def run_steps(self, step_count: int, loses_chunks: bool) -> None:
        actions = [self.write_or_erase_byte, self.move_tail, self.commit_log, self.plan_rewrite,
                   self.apply_rewrite, self.erase_plans, self.collect_garbage, self.change_leader,
                   self.stop_replica, self.force_recovery, self.rebind_one_extent,
                   self.finish_recovery] + [self.lose_chunk] * loses_chunks
        weights = [self.random.random() for _ in actions]
        for action in self.random.choices(actions, weights, k=step_count):
            action()
        self.finish_recovery()


def find_violation(rules: set[str], seed: int, loses_chunks: bool = True) -> str | None:
    try:
        Model(seed, rules).run_steps(60, loses_chunks)
    except Violation as violation:
        return f"seed {seed}: {violation}"
    return None


def main() -> int:
    for seed in range(int(sys.argv[1]) if len(sys.argv) > 1 else 10_000):
        violation = find_violation(set(RULES), seed)
        assert violation is None, violation
    for rule, run in RULES.items():
        assert find_violation(set(RULES), *run) is None, rule
        assert find_violation(set(RULES) - {rule}, *run), f"no violation without {rule}"
    return 0


if __name__ == "__main__":
    sys.exit(main())
