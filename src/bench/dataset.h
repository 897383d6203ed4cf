#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "bench/checked_session.h"
#include "bench/distributions.h"

namespace reelfs::bench {

struct Node {
  // Null for the top directory of the run.
  Node* parent = nullptr;
  // The number of components of the path.
  size_t depth = 1;
  // entry.directory and info.inode are set when the node is created.
  EntryName entry;
  FileInfo info;
  uint64_t content_seed = 0;
  std::string symlink_target;
  // The initial entries, other than shots.
  ListingDigest listing;
  // Set for a shot, which is a directory that is moved during the run. See
  // Options::uses_full_paths.
  Node* alternate_parent = nullptr;
  // The files of a tool directory.
  std::vector<const Node*> tools;

  [[nodiscard]] FileContent get_content() const { return {content_seed, info.size}; }
};

// Returns a name that no directory has, as an interpreter tries before the module itself.
inline EntryName make_missing_entry(InodeId directory, const Node& tool) {
  return {directory, tool.entry.name + 'c'};
}

// Nodes with Zipf popularity, the most popular first.
class NodeSet {
 public:
  NodeSet() = default;
  explicit NodeSet(std::vector<Node*> nodes) : nodes_(std::move(nodes)), zipf_(nodes_.size()) {}

  const Node& choose_node(Random& random) const { return *nodes_[zipf_.choose_index(random)]; }
  [[nodiscard]] std::span<Node* const> get_nodes() const { return nodes_; }

 private:
  std::vector<Node*> nodes_;
  ZipfDistribution zipf_;
};

struct DatasetShape {
  // Directories of tools, which are looked up and listed.
  size_t tool_directory_count = 0;
  // The number of textures of each class in kTextureClasses.
  std::array<size_t, 3> texture_counts{};
  // Replaces the sizes of the classes.
  std::optional<uint64_t> texture_size;
  size_t shot_count = 0;
  size_t large_file_count = 0;
  uint64_t large_file_size = 0;
};

struct TextureClass {
  double read_share;
  uint64_t minimum_size;
  uint64_t maximum_size;
};
inline constexpr std::array<TextureClass, 3> kTextureClasses = {
    {{0.70, 256, 16 << 10}, {0.25, 16 << 10, 1 << 20}, {0.05, 1 << 20, 10 << 20}}};

// The tree of one run. Paths of files are 8 to 14 components deep. It is immutable, and shared by
// all event loops, after create_nodes.
class Dataset {
 public:
  // `run_id` names the top directory and seeds the content; `seed` determines the structure.
  Dataset(const DatasetShape& shape, uint64_t seed, uint64_t run_id);

  // Returns false after a failure, which the session has recorded.
  Task<bool> create_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions);
  [[nodiscard]] std::vector<const Node*> list_nodes() const;
  // The inodes of all nodes. Another process passes them to adopt_inodes instead of creating nodes.
  [[nodiscard]] std::vector<InodeId> list_inodes() const;
  Status adopt_inodes(std::span<const InodeId> inodes);
  // Follows adopt_inodes, because an NFS client can use only the handles that it has received.
  Task<bool> look_up_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions);

  const Node& choose_texture(Random& random) const;
  [[nodiscard]] const std::string& get_top_directory_name() const { return top_->entry.name; }

  NodeSet tool_directories;
  NodeSet tools;
  NodeSet symlinks;
  // Tools and their ancestors.
  NodeSet stable_nodes;
  std::array<NodeSet, kTextureClasses.size()> textures;
  // Large textures, or the frames of a sequence.
  NodeSet large_files;
  // The parents between which shots move.
  NodeSet sequences;
  NodeSet shots;
  // Empty at the start of the run.
  Node* hot_directory = nullptr;

 private:
  // Returns the existing child of that name, if there is one.
  Node* add_node(Node* parent, std::string name, FileType type, uint64_t size = 0);
  Node* add_deep_directory(const std::string& area, std::string name, size_t maximum_depth);
  void add_tools(size_t directory_count);
  NodeSet add_textures(const TextureClass& texture_class, size_t count,
                       std::optional<uint64_t> fixed_size);
  void add_shots(size_t count);
  void add_large_files(size_t count, uint64_t size);
  // Visits the nodes concurrently, but each after its parent.
  Task<bool> visit_nodes(std::span<const std::unique_ptr<CheckedSession>> sessions,
                         Task<bool> (*visit)(CheckedSession&, Node&));

  Random random_;
  uint64_t run_id_;
  // The nodes by depth - 1.
  std::vector<std::vector<std::unique_ptr<Node>>> levels_;
  std::map<std::pair<const Node*, std::string>, Node*> children_;
  Node* top_ = nullptr;
};

}  // namespace reelfs::bench
