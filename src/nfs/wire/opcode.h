#pragma once

#include <cstdint>

namespace reelfs::nfs {

// nfs_opnum4. The values from kAccess to kReclaimComplete are the operations of NFSv4.1, and
// NFSv4.2 adds the next ones. Those that are not listed are answered with NFS4ERR_NOTSUPP.
enum class Opcode : uint32_t {
  kAccess = 3,
  kClose = 4,
  kCommit = 5,
  kCreate = 6,
  kGetAttributes = 9,
  kGetHandle = 10,
  kLink = 11,
  kLock = 12,
  kTestLock = 13,
  kUnlock = 14,
  kLookup = 15,
  kLookupParent = 16,
  kVerifyDifferent = 17,
  kOpen = 18,
  kDowngradeOpen = 21,
  kPutHandle = 22,
  kPutPublicHandle = 23,
  kPutRootHandle = 24,
  kRead = 25,
  kReadDirectory = 26,
  kReadLink = 27,
  kRemove = 28,
  kRename = 29,
  kRestoreHandle = 31,
  kSaveHandle = 32,
  kSecurityInfo = 33,
  kSetAttributes = 34,
  kVerify = 37,
  kWrite = 38,
  kControlBackChannel = 40,
  kBindConnection = 41,
  kExchangeId = 42,
  kCreateSession = 43,
  kDestroySession = 44,
  kFreeStateId = 45,
  kSecurityInfoNoName = 52,
  kSequence = 53,
  kTestStateIds = 55,
  kDestroyClientId = 57,
  kReclaimComplete = 58,
  kAllocate = 59,
  // Also unsupported: its input is not in the request, so two executions could differ.
  kCopy = 60,
  kDeallocate = 62,
  kSeek = 69,
  kGetExtendedAttribute = 72,
  kSetExtendedAttribute = 73,
  kListExtendedAttributes = 74,
  kRemoveExtendedAttribute = 75,
  kIllegal = 10044,
};

}  // namespace reelfs::nfs
