// The keys of a metadata shard's rows: one table byte and up to two big-endian integers.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <limits>
#include <string_view>

namespace reelfs::metadata {

// The values are stored. The comments give the key's integers and the row type.
enum class Table : uint8_t {
  kInodeCounter = 1,         // none: uint64_t
  kInode = 2,                // inode: InodeRow
  kBucket = 3,               // directory, name hash: BucketRow
  kPartition = 4,            // directory: PartitionRow
  kPartitionCounters = 5,    // directory: PartitionCounters
  kLayout = 6,               // directory: LayoutRow
  kRequestRecord = 7,        // session, slot: RequestRecord
  kIntent = 8,               // token: IntentRow
  kCommitRecord = 9,         // term, counter: CommitRecord
  kAdoptionCounter = 10,     // none: AdoptionNumber
  kActivePartition = 11,     // directory: rpc::Empty
  kOrphan = 12,              // inode: OrphanRow
  kLeasedDirectory = 13,     // directory, and 1 for LeaseScope::kPath: LeasedDirectoryRow
  kLeaseBroker = 14,         // incarnation: BrokerId
  kBrokerRegistration = 15,  // node, lane: RegistrationRow
  kRecoveryEpoch = 16,       // none: uint64_t
  kInodeLimit = 17,          // none: uint64_t
  kLink = 18,                // inode, link id without its flag: the link's directory
  kLinkBackfill = 19,        // none: BackfillCursor
  kLinkChangeLimit = 20,     // none: LinkChangeLimit
  kLinkChangeCount = 21,     // slot: uint64_t
  kMovedEntries = 22,        // directory, first name hash: MovedEntriesRow
  kMovedSlice = 23,          // directory, index: MovedEntriesRow
  kIncompleteBlock = 24,     // inode, block index: rpc::Empty
  kMixedFile = 25,           // inode: rpc::Empty
  // Tables 32 to 63 belong to file content, locks and extended attributes; 64 to 95 to sessions.
  kInlineData = 32,          // inode: the bytes, not encoded
  kBlock = 33,               // inode, block index: ExtentList
  kChunkUse = 34,            // inode, chunk nonce with the block's parity as lowest bit: rpc::Empty
  kPendingErasure = 35,      // inode: BlockRange
  kWriteEpochs = 36,         // none: WriteEpochs
  kFileLocks = 37,           // inode, and a session if kDividedLocks has the inode: LockList
  kLockedInode = 38,         // session, inode: rpc::Empty
  kExtendedAttributes = 39,  // inode: ExtendedAttributeMap
  kReleasedChunk = 40,       // as kChunkUse: ChunkReference
  kReplacedChunk = 41,       // as kChunkUse: ChunkReference
  kChangedWindow = 44,       // inode, window index: uint64_t
  kEncoderState = 45,        // none: EncoderState
  kTruncatedInlineRow = 46,  // inode: rpc::Empty
  kLastRewrite = 47,         // none: RewriteStamp
  kRewrite = 48,             // inode, random number: RewriteRow
  kChunkRecovery = 49,       // none: ChunkRecoveryRow
  kDividedLocks = 58,        // inode: DividedLocksRow
  kSessionCounter = 64,      // none: uint64_t
  kSession = 65,             // session: SessionRow
  kExpiredSessions = 66,     // home shard: IntervalSet
  kUnpurgedSessions = 67,    // none: IntervalSet
  kIdleSession = 68,         // session: Duration
  kExpiryClock = 69,         // none: ExpiryClockRow
  kReclamationCycle = 70,    // none: ReclamationCycleRow
  kOrphanPage = 71,          // page index: std::vector<InodeId>
  kUnfencedHomeShard = 72,   // home shard: uint64_t, see EndSessionsRequest::recovery_nonce
  kSessionRecovery = 73,     // none: uint64_t, the same for the last completed request
  // Tables 96 to 127 belong to NFS clients.
  kNfsClient = 96,            // session: ClientRow
  kNfsFileStates = 97,        // inode, session: FileStates
  kNfsReservation = 98,       // inode, state number: SessionId
  kNfsPendingMutation = 99,   // session, hash of the request id: RefuseRequest
  kNfsReclaimableOpen = 100,  // boot, inode: WallTime
  kNfsEndedBoot = 101,        // boot: EndedBootRow
  // Tables 128 and 129 belong to snapshots.
  kSnapshotState = 128,  // none: SnapshotState
  kHistory = 129,        // the row's key, epoch: std::optional<Bytes>
  // Tables 130 to 136 belong to usage. See metadata/usage/rows.h.
  kUsageState = 130,         // none: CountState
  kUsageDelta = 131,         // directory: TreeUsage that kLocalUsage does not include yet
  kLocalUsage = 132,         // directory: TreeUsage
  kUsageContribution = 133,  // directory, contributor: TreeUsage
  kUsageTotal = 134,         // directory: TotalRow
  kUnreportedUsage = 135,    // directory, SourceKind: rpc::Empty
  kUsageBatch = 136,         // sending shard: BatchNumber
  kTrash = 137,              // TrashSequence: TrashRow
  kTrashState = 138,         // TrashState
};

class Key {
 public:
  explicit Key(Table table) { bytes_[0] = static_cast<unsigned char>(table); }
  // The prefix of the rows that `table` keeps for keys of `inner_table`.
  Key(Table table, Table inner_table) : Key(table) {
    bytes_[size_++] = static_cast<unsigned char>(inner_table);
  }
  Key(Table table, uint64_t first) : Key(table) { append_integer(first); }
  Key(Table table, uint64_t first, uint64_t second) : Key(table, first) { append_integer(second); }

  // NOLINTNEXTLINE(google-explicit-constructor): a Key stands for its bytes.
  operator std::string_view() const {
    return {reinterpret_cast<const char*>(bytes_.data()), size_};
  }

  // Returns the smallest key above all keys that start with this one.
  [[nodiscard]] Key get_prefix_end() const {
    Key end = *this;
    while (++end.bytes_[end.size_ - 1] == 0) --end.size_;
    return end;
  }

  // Returns integer `index` (0 or 1) of the stored `key`.
  static uint64_t parse_integer(std::string_view key, size_t index) {
    return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) + 1 +
                                       index * sizeof(uint64_t));
  }

 private:
  void append_integer(uint64_t value) {
    boost::endian::store_big_u64(bytes_.data() + size_, value);
    size_ += sizeof(value);
  }

  std::array<unsigned char, 1 + 2 * sizeof(uint64_t)> bytes_{};
  uint8_t size_ = 1;
};

// A scan limit for tables that are small by construction.
inline constexpr size_t kNoRowLimit = std::numeric_limits<size_t>::max();

}  // namespace reelfs::metadata
