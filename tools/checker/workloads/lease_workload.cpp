#include "checker/workloads/namespace_calls.h"
#include "checker/workloads/workload.h"
#include "runtime/semaphore.h"

namespace reelfs::checker {
namespace {

// Several directories that are read all the time and changed in turn, so that at any instant some
// are leased and one is being recalled. Reads overlap: a client that is cut off keeps reading its
// cache although some of its reads are blocked. Each has one name, for an entry of `entry_type`.
class LeaseWorkload final : public Workload {
 public:
  explicit LeaseWorkload(FileType entry_type)
      : Workload("cached reads (P2)", ScopeKind::kNamespace), entry_type_(entry_type) {}

  Task<> read_final_state(Worker& worker) override {
    return record_tree_walk(worker, get_scope(), get_root());
  }
  [[nodiscard]] std::vector<InodeId> list_permanent_directories() const override {
    return directories_;
  }

 private:
  static constexpr size_t kDirectoryCount = 6;
  static constexpr size_t kMaximumReadCount = 40;
  static constexpr double kMutationProbability = 0.06;
  static constexpr double kListingProbability = 0.1;

  Task<Status> create_files(Worker& worker) override {
    for (size_t index = 0; index < kDirectoryCount; ++index) {
      const Outcome outcome = co_await record_namespace_call(
          worker, get_scope(),
          CreateCall{{get_root(), std::to_string(index)}, FileType::kDirectory});
      if (!outcome.inode) co_return make_error(outcome.error.value_or(Error()));
      directories_.push_back(outcome.inode->inode);
    }
    co_return Status();
  }

  Task<> run_session(Worker& worker) override {
    Random& random = worker.get_random();
    Semaphore read_slots(kMaximumReadCount);
    TaskScope reads;
    while (co_await worker.wait_for_next_step()) {
      if (random.generate_bool(kMutationProbability)) co_await change_directory(worker);
      reads.spawn_task(read_directory(worker, co_await read_slots.acquire()));
    }
    co_await read_slots.acquire(kMaximumReadCount);
  }

  Task<> read_directory(Worker& worker, Semaphore::Permit /*slot*/) {
    const EntryName entry = choose_entry(worker.get_random());
    if (worker.get_random().generate_bool(kListingProbability)) {
      co_await record_namespace_call(worker, get_scope(), ListCall{entry.directory});
    }
    const Outcome outcome = co_await record_namespace_call(worker, get_scope(), LookupCall{entry});
    co_await record_namespace_call(
        worker, get_scope(),
        GetAttributesCall{outcome.inode ? outcome.inode->inode : entry.directory});
  }

  Task<> change_directory(Worker& worker) {
    Random& random = worker.get_random();
    const EntryName entry = choose_entry(random);
    const Outcome outcome = co_await record_namespace_call(worker, get_scope(), LookupCall{entry});
    Call call = CreateCall{entry, entry_type_, 0644};
    if (outcome.inode && entry_type_ == FileType::kDirectory) {
      call = random.choose_value<Call>({RemoveCall{entry, RemoveKind::kDirectory},
                                        RenameCall{entry, choose_entry(random)},
                                        ChangeModeCall{entry.directory, 0644}});
    } else if (outcome.error && outcome.error->code == ErrorCode::kAccessDenied) {
      call = ChangeModeCall{entry.directory, 0755};
    } else if (outcome.inode) {
      const InodeId inode = outcome.inode->inode;
      call = random.choose_value<Call>(
          {RemoveCall{entry}, RenameCall{entry, choose_entry(random)},
           LinkCall{choose_entry(random), inode},
           ChangeModeCall{inode, static_cast<uint16_t>(outcome.inode->mode ^ 0111)}});
    }
    co_await record_namespace_call(worker, get_scope(), call);
  }

  EntryName choose_entry(Random& random) const {
    return {random.choose_element(directories_), "texture"};
  }

  FileType entry_type_;
  std::vector<InodeId> directories_;
};

}  // namespace

std::unique_ptr<Workload> create_lease_workload(Random& /*random*/) {
  return std::make_unique<LeaseWorkload>(FileType::kRegular);
}

std::unique_ptr<Workload> create_path_lease_workload(Random& /*random*/) {
  return std::make_unique<LeaseWorkload>(FileType::kDirectory);
}

}  // namespace reelfs::checker
