#include "metadata/transaction/steps.h"

namespace reelfs::metadata {
namespace {

using enum LockScope;
using enum LockMode;

struct ClaimCollector {
  void add_claim(LockMode mode, LockScope scope, InodeId inode, uint64_t qualifier = 0) const {
    claims.push_back({{scope, inode, qualifier}, mode});
  }
  void add_entry_claims(LockMode mode, const HashedName& entry) const {
    add_claim(mode, kEntry, entry.directory, entry.hash.value);
    add_claim(kShared, kPartition, entry.directory);
  }

  void operator()(const CheckEntry& step) const { add_entry_claims(kShared, step.entry); }
  void operator()(const SetEntry& step) const { add_entry_claims(kExclusive, step.entry); }
  void operator()(const CheckInode& step) const { add_claim(kShared, kInode, step.inode); }
  void operator()(const CheckLossMark& step) const { add_claim(kShared, kInode, step.inode); }
  void operator()(const CheckModificationTime& step) const {
    add_claim(kShared, kInode, step.inode);
  }
  void operator()(const CheckParent& step) const { add_claim(kShared, kParent, step.directory); }
  void operator()(const AddToLinkCount& step) const { add_claim(kExclusive, kInode, step.inode); }
  void operator()(const RecordLink& step) const { add_claim(kExclusive, kInode, step.inode); }
  void operator()(const ExtendLayout& step) const { add_claim(kExclusive, kInode, step.directory); }
  void operator()(const CreateInode& step) const {
    add_claim(kExclusive, kInode, step.inode);
    if (step.row.type == FileType::kDirectory) add_claim(kExclusive, kPartition, step.inode);
  }
  void operator()(const SetParent& step) const {
    add_claim(kExclusive, kInode, step.directory);
    add_claim(kExclusive, kParent, step.directory);
  }
  void operator()(const SetDirectoryAttributes& step) const {
    add_claim(kExclusive, kInode, step.directory);
  }
  void operator()(const SetIdleCounters& step) const {
    add_claim(kExclusive, kIdleCounters, step.directory, step.partition_shard.value);
    // A stat of the directory waits for the intents that claim its home partition.
    add_claim(kShared, kPartition, step.directory);
  }
  void operator()(const CheckMisplacedEntry& step) const { add_entry_claims(kShared, step.entry); }
  void operator()(const EraseMisplacedEntry& step) const {
    add_entry_claims(kExclusive, step.entry);
  }
  void operator()(const SetLinkCount& step) const { add_claim(kExclusive, kInode, step.inode); }
  // The remaining steps concern a whole partition.
  void operator()(const auto& step) const { add_claim(kExclusive, kPartition, step.directory); }

  LockClaims& claims;
};

}  // namespace

LockClaims list_claims(const ParticipantPlan& steps) {
  LockClaims claims;
  for (const Check& check : steps.checks) std::visit(ClaimCollector{claims}, check);
  for (const Effect& effect : steps.effects) std::visit(ClaimCollector{claims}, effect);
  return claims;
}

}  // namespace reelfs::metadata
