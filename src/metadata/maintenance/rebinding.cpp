#include "metadata/maintenance/rebinding.h"

namespace reelfs::metadata::file {
namespace {

struct Replacement {
  Extent extent;
  chunk::RewriteStamp stamp;
  // True if it is certain to have the bytes of the extent that it replaces.
  bool is_identical = true;
};

bool is_result_of(const RewriteRow& rewrite, const Extent& extent) {
  return std::ranges::count(rewrite.new_chunks, extent.chunk) > 0;
}

// True if the rewrite `stamp` was planned after the last state in which `chunk` is known to have
// been current. An earlier rewrite can hold bytes that `chunk` has overwritten.
bool is_later_rewrite(chunk::RewriteStamp stamp, const chunk::ChunkId& chunk,
                      std::span<const SurvivorState> survivors) {
  const auto survivor =
      std::ranges::upper_bound(survivors, chunk.epoch, {}, &SurvivorState::next_write_epoch);
  return survivor != survivors.end() && stamp > survivor->last_rewrite;
}

std::vector<Replacement> list_direct_replacements(const InodeRow& row, const Extent& extent,
                                                  const RebindingSources& sources) {
  std::vector<Replacement> replacements;
  for (const auto& [chunk, label, stored_group] : sources.labelled_chunks) {
    const auto plan = std::ranges::find(sources.rewrites, label.stamp, &RewriteRow::stamp);
    for (const auto& [file_offset, length, chunk_offset] : label.ranges) {
      const auto part =
          Extent{file_offset, length, chunk_offset, chunk}.clip_to(extent.get_range());
      if (!part) continue;
      if (is_later_rewrite(label.stamp, extent.chunk.id, sources.survivors))
        replacements.push_back({*part, label.stamp, label.change_counter == row.change_counter});
      if (plan == sources.rewrites.end()) continue;
      // The survivor has the plan, and lacks the result.
      for (const Extent& source : clip_extents(plan->source, part->get_range())) {
        if (extent.clip_to(source.get_range()) == source)
          replacements.push_back({part->clip_to(source.get_range()).value_or(source), label.stamp});
      }
    }
  }
  // The survivor has a result that was never committed.
  for (const RewriteRow& rewrite : sources.rewrites) {
    if (!is_result_of(rewrite, extent)) continue;
    for (const Extent& source : clip_extents(rewrite.source, extent.get_range()))
      replacements.push_back({source, rewrite.stamp});
  }
  return replacements;
}

// A survivor can have a rebinding that was never committed, and whose chunk was therefore
// collected. Whatever can replace the original extent can then replace `extent`.
std::vector<Replacement> list_replacements(const InodeRow& row, const Extent& extent,
                                           const RebindingSources& sources) {
  std::vector<Replacement> replacements;
  std::vector<Replacement> originals = {{extent}};
  for (size_t index = 0; index < originals.size(); ++index) {
    const Replacement current = originals[index];
    for (Replacement& replacement : list_direct_replacements(row, current.extent, sources)) {
      replacement.is_identical &= current.is_identical;
      replacements.push_back(replacement);
    }
    for (const RewriteRow& rewrite : sources.rewrites) {
      for (const ReboundExtent& rebound : rewrite.rebound_extents) {
        const auto part = rebound.replacement.clip_to(current.extent.get_range());
        if (!part || current.extent.clip_to(part->get_range()) != part) continue;
        const Extent original = rebound.original.clip_to(part->get_range()).value_or(*part);
        if (std::ranges::count(originals, original, &Replacement::extent) > 0) continue;
        originals.push_back(
            {original, rewrite.stamp, current.is_identical && rebound.is_identical});
        replacements.push_back(originals.back());
      }
    }
  }
  return replacements;
}

// Returns the usable replacements, the best first.
std::vector<Replacement> rank_replacements(std::vector<Replacement> replacements,
                                           chunk::ChunkPresence replaced,
                                           const RebindingSources& sources) {
  const auto count_spare_parts = [&](const Replacement& replacement) {
    const auto presence = sources.presences.find(replacement.extent.chunk);
    return presence == sources.presences.end() ? -1 : presence->second.spare_part_count;
  };
  std::erase_if(replacements, [&](const Replacement& replacement) {
    const WriteEpoch epoch = replacement.extent.chunk.id.epoch;
    const bool may_be_collected =
        epoch >= sources.survivors.back().next_write_epoch && epoch < sources.minimum_write_epoch;
    return may_be_collected || (replaced.is_readable() && !replacement.is_identical) ||
           count_spare_parts(replacement) <= std::max(replaced.spare_part_count, -1);
  });
  std::ranges::sort(replacements, std::greater(), [&](const Replacement& replacement) {
    return std::tuple(replacement.is_identical,
                      replacement.is_identical ? chunk::RewriteStamp() : replacement.stamp,
                      count_spare_parts(replacement));
  });
  return replacements;
}

// Omits what the tail hides, and the zeros with which a compaction has filled holes.
ExtentList list_needed_parts(const InodeRow& row, const Extent& extent,
                             std::span<const RewriteRow> rewrites) {
  ExtentList parts = {extent};
  erase_extents(parts, get_tail_range(row.tail));
  for (const RewriteRow& rewrite : rewrites) {
    if (!is_result_of(rewrite, extent) || rewrite.source.empty()) continue;
    ExtentList gaps = {extent};
    for (const Extent& source : rewrite.source) erase_extents(gaps, source.get_range());
    for (const Extent& gap : gaps) erase_extents(parts, gap.get_range());
  }
  return parts;
}

}  // namespace

Rebinding rebind_extents(const InodeRow& row, const ExtentList& extents,
                         const RebindingSources& sources) {
  Rebinding result{extents};
  for (const Extent& extent : extents) {
    const auto entry = sources.presences.find(extent.chunk);
    if (entry == sources.presences.end() || !entry->second.is_damaged()) continue;
    const chunk::ChunkPresence presence = entry->second;
    ExtentList remaining_parts = presence.is_readable()
                                     ? ExtentList{extent}
                                     : list_needed_parts(row, extent, sources.rewrites);
    erase_extents(result.extents, extent.get_range());
    for (const Replacement& replacement :
         rank_replacements(list_replacements(row, extent, sources), presence, sources)) {
      for (const Extent& part : clip_extents(remaining_parts, replacement.extent.get_range())) {
        const Extent new_part = replacement.extent.clip_to(part.get_range()).value_or(part);
        insert_extent(result.extents, new_part);
        result.rebound_extents.push_back({part, new_part, replacement.is_identical});
        result.has_later_content |= !replacement.is_identical;
      }
      erase_extents(remaining_parts, replacement.extent.get_range());
    }
    for (const Extent& part : remaining_parts) insert_extent(result.extents, part);
    result.has_unreadable_extent |= !presence.is_readable() && !remaining_parts.empty();
  }
  return result;
}

}  // namespace reelfs::metadata::file
