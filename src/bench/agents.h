// The agents from which the workloads are composed.
#pragma once

#include <memory>

#include "bench/agent.h"
#include "bench/dataset.h"
#include "bench/manifest.h"

namespace reelfs::bench {

struct AgentContext {
  CheckedSession& session;
  const Dataset& dataset;
  const Options& options;
  // The agent's position among the agents of its load.
  size_t index = 0;
  size_t agent_count = 1;
  Random random;
  // Differs between agents and between runs.
  uint64_t content_seed = 0;
};

struct PublishOptions {
  uint64_t frame_size = 0;
  // The number of frame names of one agent.
  size_t frame_limit = 1;
  // Otherwise frames go to shots.
  bool uses_hot_directory = false;
  // If set, every frame goes to this shot.
  const Node* shot = nullptr;
  // May be null.
  ManifestWriter* manifest = nullptr;
  // The frames have their own names, and do not count in the metrics of publishes.
  bool is_side_stream = false;
};

// The acknowledged parent of each shot. Only the agent that owns a shot writes its element.
struct ShotLocation {
  InodeId parent;
  // The index of the shot that is the parent, if the parent is a shot.
  std::optional<size_t> parent_shot;
  bool is_moving = false;
};

enum class MovePattern : uint8_t {
  kAnySequence,
  // Between Node::parent and Node::alternate_parent.
  kTwoSequences,
  // Also into other shots, which races for loops. There must be one shot per agent.
  kNested,
};

// Agents move their shots into each other's within groups of this size. A group is on one loop.
inline constexpr size_t kMoveGroupSize = 3;

// Creates an empty file in the hot directory.
std::unique_ptr<Agent> make_create_agent(const AgentContext& context);
// Writes a frame under a temporary name and renames it.
std::unique_ptr<Agent> make_publish_agent(const AgentContext& context, PublishOptions options);
// Walks search paths, reads textures and publishes a frame.
std::unique_ptr<Agent> make_render_agent(const AgentContext& context, PublishOptions options,
                                         size_t tile_read_count);
// Reads the next of the large files.
std::unique_ptr<Agent> make_playback_agent(const AgentContext& context);
// Issues one call of a render worker at the studio's peak: a stat, a create or a publish.
std::unique_ptr<Agent> make_farm_agent(const AgentContext& context, PublishOptions options);
// Issues one call of the studio's peak mix.
std::unique_ptr<Agent> make_peak_agent(const AgentContext& context);
// Opens and reads a texture of the smallest class, or of the next one. With `walks_paths`, it first
// looks up each component of the texture's path.
std::unique_ptr<Agent> make_read_agent(const AgentContext& context, bool walks_paths);
// Locks and appends a record through a handle that stays open, checks an earlier lock, and
// publishes a frame.
std::unique_ptr<Agent> make_storm_agent(const AgentContext& context, PublishOptions options);
// Moves one of the shots whose index is context.index modulo context.agent_count.
std::unique_ptr<Agent> make_move_agent(const AgentContext& context,
                                       std::span<ShotLocation> locations, MovePattern pattern);
// Looks the hot directory up often enough to keep the path lease of its parent.
std::unique_ptr<Agent> make_path_holder_agent(const AgentContext& context);
// Moves a directory into that parent and out again.
std::unique_ptr<Agent> make_recall_agent(const AgentContext& context);
// Verifies the agent's share of `frames` and runs no operations.
std::unique_ptr<Agent> make_verify_agent(const AgentContext& context,
                                         std::span<const Frame> frames);

inline constexpr const char* kArchiveDirectoryName = "bench-archive";

// Creates the agent's share of the missing files of the archive, and runs no operations.
std::unique_ptr<Agent> make_fill_agent(const AgentContext& context, uint64_t file_count);
// Looks up the path of a uniformly random file of the archive.
std::unique_ptr<Agent> make_random_stat_agent(const AgentContext& context, uint64_t file_count);

}  // namespace reelfs::bench
