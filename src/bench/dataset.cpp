#include "bench/dataset.h"

#include <cmath>
#include <numbers>

#include "runtime/wait_for_all.h"

namespace reelfs::bench {
namespace {

constexpr size_t kMinimumDirectoryDepth = 7;
constexpr size_t kMaximumDirectoryDepth = 13;
constexpr size_t kDirectoryFanOut = 2;
constexpr size_t kToolsPerDirectory = 8;
constexpr uint64_t kToolSize = 128;
constexpr size_t kSequenceCount = 32;
constexpr size_t kSetupConcurrency = 128;

InodeId get_parent_inode(const Node& node) {
  return node.parent == nullptr ? kRootInode : node.parent->info.inode;
}

void assign_inode(Node& node, InodeId inode) {
  node.info.inode = inode;
  if (node.parent != nullptr && node.alternate_parent == nullptr) {
    node.parent->listing.add_entry(node.entry.name, inode);
  }
}

Task<bool> create_node(CheckedSession& session, Node& node) {
  node.entry.directory = get_parent_inode(node);
  std::optional<InodeId> inode;
  if (node.info.type != FileType::kRegular) {
    inode = co_await session.create_entry(node.entry, node.info.type, node.symlink_target);
  } else if (const auto file = co_await session.write_new_file(node.entry, node.get_content())) {
    inode = file->inode;
  }
  if (inode) assign_inode(node, *inode);
  co_return inode.has_value();
}

Task<bool> look_up_node(CheckedSession& session, Node& node) {
  return session.check_lookup(node.entry, node.info);
}

Task<bool> visit_remaining_nodes(CheckedSession& session,
                                 std::span<const std::unique_ptr<Node>>& remaining,
                                 Task<bool> (*visit)(CheckedSession&, Node&)) {
  while (!remaining.empty()) {
    Node& node = *remaining.front();
    remaining = remaining.subspan(1);
    if (!co_await visit(session, node)) co_return false;
  }
  co_return true;
}

}  // namespace

Dataset::Dataset(const DatasetShape& shape, uint64_t seed, uint64_t run_id)
    : random_(seed), run_id_(run_id) {
  top_ = add_node(nullptr, fmt::format("bench-{:016x}", run_id), FileType::kDirectory);
  hot_directory = add_deep_directory("output", "frames", kMaximumDirectoryDepth);
  add_tools(shape.tool_directory_count);
  for (size_t index = 0; index < textures.size(); ++index) {
    textures[index] =
        add_textures(kTextureClasses[index], shape.texture_counts[index], shape.texture_size);
  }
  if (shape.shot_count > 0) add_shots(shape.shot_count);
  if (shape.large_file_count > 0) add_large_files(shape.large_file_count, shape.large_file_size);
}

Node* Dataset::add_node(Node* parent, std::string name, FileType type, uint64_t size) {
  Node*& child = children_[{parent, name}];
  if (child != nullptr) return child;
  auto node = std::make_unique<Node>(Node{.parent = parent,
                                          .depth = parent == nullptr ? 1 : parent->depth + 1,
                                          .entry = {.name = std::move(name)},
                                          .info = {.type = type, .size = size},
                                          .content_seed = mix_seeds(run_id_, children_.size())});
  child = node.get();
  levels_.resize(std::max(levels_.size(), child->depth));
  levels_[child->depth - 1].push_back(std::move(node));
  return child;
}

Node* Dataset::add_deep_directory(const std::string& area, std::string name, size_t maximum_depth) {
  const size_t depth =
      kMinimumDirectoryDepth + random_() % (maximum_depth - kMinimumDirectoryDepth + 1);
  Node* parent = add_node(top_, area, FileType::kDirectory);
  while (parent->depth + 1 < depth) {
    parent =
        add_node(parent, fmt::format("level{}_{}", parent->depth, random_() % kDirectoryFanOut),
                 FileType::kDirectory);
  }
  return add_node(parent, std::move(name), FileType::kDirectory);
}

void Dataset::add_tools(size_t directory_count) {
  std::vector<Node*> directories;
  std::vector<Node*> links;
  for (size_t index = 0; index < directory_count; ++index) {
    directories.push_back(
        add_deep_directory("tools", fmt::format("package{}", index), kMaximumDirectoryDepth));
    const std::string target = fmt::format("module{}.py", index);
    links.push_back(add_node(directories.back(), "latest", FileType::kSymlink, target.size()));
    links.back()->symlink_target = target;
  }
  std::vector<Node*> files;
  std::vector<Node*> files_and_ancestors;
  for (size_t index = 0; index < directory_count * kToolsPerDirectory; ++index) {
    files.push_back(add_node(directories[index % directory_count],
                             fmt::format("module{}.py", index), FileType::kRegular, kToolSize));
    files.back()->parent->tools.push_back(files.back());
    files_and_ancestors.push_back(files.back());
    if (index >= directory_count) continue;
    for (Node* node = files.back()->parent; node != nullptr; node = node->parent) {
      if (std::ranges::count(files_and_ancestors, node) > 0) break;
      files_and_ancestors.push_back(node);
    }
  }
  tool_directories = NodeSet(std::move(directories));
  symlinks = NodeSet(std::move(links));
  tools = NodeSet(std::move(files));
  stable_nodes = NodeSet(std::move(files_and_ancestors));
}

NodeSet Dataset::add_textures(const TextureClass& texture_class, size_t count,
                              std::optional<uint64_t> fixed_size) {
  const auto minimum_size = static_cast<double>(texture_class.minimum_size);
  const double size_ratio = static_cast<double>(texture_class.maximum_size) / minimum_size;
  std::vector<Node*> files;
  for (size_t index = 0; index < count; ++index) {
    // Sizes are log-uniform and independent of the seed, so that runs are comparable.
    const double quantile = std::fmod(0.5 + static_cast<double>(index) * std::numbers::phi, 1);
    const uint64_t size =
        fixed_size.value_or(static_cast<uint64_t>(minimum_size * std::pow(size_ratio, quantile)));
    Node* directory = add_deep_directory("assets", "textures", kMaximumDirectoryDepth);
    files.push_back(
        add_node(directory, fmt::format("texture{}_{}.tx", index, size), FileType::kRegular, size));
  }
  return NodeSet(std::move(files));
}

void Dataset::add_shots(size_t count) {
  std::vector<Node*> parents;
  parents.reserve(kSequenceCount);
  for (size_t index = 0; index < kSequenceCount; ++index) {
    parents.push_back(
        add_deep_directory("shows", fmt::format("sequence{}", index), kMaximumDirectoryDepth - 1));
  }
  std::vector<Node*> directories;
  for (size_t index = 0; index < count; ++index) {
    directories.push_back(add_node(parents[index % kSequenceCount], fmt::format("shot{}", index),
                                   FileType::kDirectory));
    directories.back()->alternate_parent =
        parents[(index + 1 + index / kSequenceCount % (kSequenceCount - 1)) % kSequenceCount];
  }
  sequences = NodeSet(std::move(parents));
  shots = NodeSet(std::move(directories));
}

void Dataset::add_large_files(size_t count, uint64_t size) {
  Node* directory = add_deep_directory("assets", "plates", kMaximumDirectoryDepth);
  std::vector<Node*> files;
  files.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    files.push_back(
        add_node(directory, fmt::format("plate.{:04}.exr", index), FileType::kRegular, size));
  }
  large_files = NodeSet(std::move(files));
}

Task<bool> Dataset::create_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions) {
  return visit_nodes(sessions, create_node);
}

Task<bool> Dataset::look_up_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions) {
  return visit_nodes(sessions, look_up_node);
}

Task<bool> Dataset::visit_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions,
                                Task<bool> (*visit)(CheckedSession&, Node&)) {
  for (const auto& level : levels_) {
    std::span<const std::unique_ptr<Node>> remaining = level;
    std::vector<Task<bool>> tasks;
    tasks.reserve(kSetupConcurrency);
    for (size_t index = 0; index < kSetupConcurrency; ++index) {
      tasks.push_back(visit_remaining_nodes(*sessions[index % sessions.size()], remaining, visit));
    }
    if (std::ranges::count(co_await wait_for_all(std::move(tasks)), false) > 0) co_return false;
  }
  co_return true;
}

std::vector<const Node*> Dataset::list_nodes() const {
  std::vector<const Node*> nodes;
  for (const auto& level : levels_) {
    for (const auto& node : level) nodes.push_back(node.get());
  }
  return nodes;
}

std::vector<InodeId> Dataset::list_inodes() const {
  std::vector<InodeId> inodes;
  for (const Node* node : list_nodes()) inodes.push_back(node->info.inode);
  return inodes;
}

Status Dataset::adopt_inodes(std::span<const InodeId> inodes) {
  if (inodes.size() != children_.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the options of the processes differ: trees of {} and {} files",
                      inodes.size(), children_.size());
  }
  auto inode = inodes.begin();
  for (const auto& level : levels_) {
    for (const auto& node : level) {
      node->entry.directory = get_parent_inode(*node);
      assign_inode(*node, *inode++);
    }
  }
  return {};
}

const Node& Dataset::choose_texture(Random& random) const {
  double fraction = generate_fraction(random);
  size_t index = 0;
  while (index + 1 < textures.size() && fraction >= kTextureClasses[index].read_share) {
    fraction -= kTextureClasses[index++].read_share;
  }
  return textures[index].choose_node(random);
}

}  // namespace reelfs::bench
