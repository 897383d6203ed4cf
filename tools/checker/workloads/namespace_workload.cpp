#include <map>

#include "checker/workloads/namespace_calls.h"
#include "checker/workloads/workload.h"

namespace reelfs::checker {
namespace {

struct NamespaceParameters {
  size_t name_count = 0;
  size_t directory_limit = 0;
  // The share of calls that create, remove or move a known directory.
  double directory_call_probability = 0;
};

class NamespaceWorkload final : public Workload {
 public:
  NamespaceWorkload(std::string name, NamespaceParameters parameters)
      : Workload(std::move(name), ScopeKind::kNamespace), parameters_(parameters) {}

  Task<> read_final_state(Worker& worker) override {
    co_await record_tree_walk(worker, get_scope(), get_root());
    // Finds the directories that a listing omits, such as those of a detached loop.
    for (const auto& [directory, entry] : directories_) {
      co_await record_namespace_call(worker, get_scope(), GetAttributesCall{directory});
      for (size_t index = 0; index < parameters_.name_count; ++index) {
        co_await record_namespace_call(worker, get_scope(),
                                       LookupCall{{directory, get_name(index)}});
      }
    }
  }

 private:
  static constexpr size_t kRecentFileCount = 6;

  Task<Status> create_files(Worker& /*worker*/) override {
    directories_[get_root()] = {get_root(), get_name(0)};
    co_return Status();
  }

  Task<> run_session(Worker& worker) override {
    Random& random = worker.get_random();
    while (co_await worker.wait_for_next_step()) {
      const Call call = generate_call(random);
      update_hints(call, co_await record_namespace_call(worker, get_scope(), call));
    }
  }

  // Names with one stem hash into one directory partition, and the others anywhere.
  static std::string get_name(size_t index) {
    return fmt::format("{}{}", static_cast<char>('a' + index / 2), index % 2 == 0 ? "" : ".tmp");
  }
  EntryName choose_entry(Random& random) const {
    return {random.choose_element(directories_).first,
            get_name(random.generate_below(parameters_.name_count))};
  }
  InodeId choose_file(Random& random) const {
    return files_.empty() ? get_root() : random.choose_element(files_);
  }
  static RenameMode choose_rename_mode(Random& random) {
    return random.choose_value({RenameMode::kReplace, RenameMode::kReplace, RenameMode::kReplace,
                                RenameMode::kNoReplace, RenameMode::kExchange});
  }

  Call generate_call(Random& random) {
    if (should_only_read(random)) return generate_read_call(random);
    return random.generate_bool(parameters_.directory_call_probability)
               ? generate_directory_call(random)
               : generate_entry_call(random);
  }

  Call generate_read_call(Random& random) const {
    const EntryName entry = choose_entry(random);
    const uint64_t percentile = random.generate_below(100);
    if (percentile < 25) return GetAttributesCall{choose_file(random)};
    if (percentile < 35) return GetAttributesCall{entry.directory};
    if (percentile < 45) return ListCall{entry.directory};
    return LookupCall{entry};
  }

  Call generate_entry_call(Random& random) const {
    const EntryName entry = choose_entry(random);
    const uint64_t percentile = random.generate_below(100);
    if (percentile < 20) {
      return CreateCall{entry, FileType::kRegular, 0644, random.generate_bool(0.8)};
    }
    if (percentile < 35) {
      return RemoveCall{entry, random.choose_value({RemoveKind::kFile, RemoveKind::kAny})};
    }
    if (percentile < 55) return RenameCall{entry, choose_entry(random), choose_rename_mode(random)};
    if (percentile < 63) return LinkCall{entry, choose_file(random)};
    if (percentile < 67 && !files_.empty()) {
      return ChangeModeCall{choose_file(random),
                            static_cast<uint16_t>(random.generate_below(0777))};
    }
    return generate_read_call(random);
  }

  Call generate_directory_call(Random& random) const {
    const auto& [directory, probable_entry] = random.choose_element(directories_);
    const uint64_t percentile = random.generate_below(100);
    if (percentile < 25 && directories_.size() < parameters_.directory_limit) {
      return CreateCall{choose_entry(random), FileType::kDirectory};
    }
    if (percentile < 70) {
      return RenameCall{probable_entry, choose_entry(random), choose_rename_mode(random)};
    }
    if (percentile < 80) return RemoveCall{probable_entry, RemoveKind::kDirectory};
    if (percentile < 90) {
      return ChangeModeCall{directory,
                            random.choose_value<uint16_t>({0755, 0750, 0711, 0705, 0700, 0555})};
    }
    return GetAttributesCall{directory};
  }

  void update_hints(const Call& call, const Outcome& outcome) {
    const auto* lookup = std::get_if<LookupCall>(&call);
    const auto* create = std::get_if<CreateCall>(&call);
    const auto* rename = std::get_if<RenameCall>(&call);
    if (lookup != nullptr || create != nullptr) {
      record_entry(lookup != nullptr ? lookup->entry : create->entry, outcome);
    } else if (rename != nullptr && !outcome.error) {
      for (auto& [directory, entry] : directories_) {
        if (entry.directory == rename->source.directory && entry.name == rename->source.name) {
          entry = rename->destination;
        }
      }
    }
  }

  void record_entry(const EntryName& entry, const Outcome& outcome) {
    if (outcome.error && outcome.error->code == ErrorCode::kStaleInode) {
      if (entry.directory != get_root()) directories_.erase(entry.directory);
    } else if (outcome.inode && outcome.inode->type == FileType::kDirectory) {
      directories_[outcome.inode->inode] = entry;
    } else if (outcome.inode) {
      if (files_.size() == kRecentFileCount) files_.erase(files_.begin());
      files_.push_back(outcome.inode->inode);
    }
  }

  NamespaceParameters parameters_;
  // Hints that make calls likely to succeed and to conflict. They may be out of date.
  std::map<InodeId, EntryName> directories_;
  std::vector<InodeId> files_;
};

}  // namespace

std::unique_ptr<Workload> create_namespace_workload(Random& random) {
  return std::make_unique<NamespaceWorkload>(
      "namespace (P1, P2, P3)",
      NamespaceParameters{.name_count = random.generate_between(2, 12),
                          .directory_limit = random.generate_between(2, 4),
                          .directory_call_probability = 0.2});
}

std::unique_ptr<Workload> create_move_workload(Random& random) {
  return std::make_unique<NamespaceWorkload>(
      "directory moves (P2)", NamespaceParameters{.name_count = random.generate_between(3, 8),
                                                  .directory_limit = random.generate_between(3, 7),
                                                  .directory_call_probability = 0.85});
}

}  // namespace reelfs::checker
