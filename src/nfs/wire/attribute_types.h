// The numbers and containers of NFSv4.1 file attributes (RFC 8881, section 5).
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace reelfs::nfs {

// The attributes that the server supports.
enum class Attribute : uint8_t {
  kSupportedAttributes = 0,
  kType = 1,
  kHandleExpiryType = 2,
  kChange = 3,
  kSize = 4,
  kLinkSupport = 5,
  kSymlinkSupport = 6,
  kHasNamedAttributes = 7,
  kFileSystemId = 8,
  kUniqueHandles = 9,
  kLeaseTime = 10,
  kReadError = 11,
  kAcl = 12,
  kAclSupport = 13,
  kCanSetTime = 15,
  kCaseInsensitive = 16,
  kCasePreserving = 17,
  kChownRestricted = 18,
  kFileHandle = 19,
  kFileId = 20,
  kFilesAvailable = 21,
  kFilesFree = 22,
  kFilesTotal = 23,
  kHomogeneous = 26,
  kFileSizeLimit = 27,
  kLinkCountLimit = 28,
  kNameLengthLimit = 29,
  kReadSizeLimit = 30,
  kWriteSizeLimit = 31,
  kMode = 33,
  kNoTruncation = 34,
  kLinkCount = 35,
  kOwner = 36,
  kOwnerGroup = 37,
  kRawDevice = 41,
  kSpaceAvailable = 42,
  kSpaceFree = 43,
  kSpaceTotal = 44,
  kSpaceUsed = 45,
  kAccessTime = 47,
  kSetAccessTime = 48,
  kTimeResolution = 51,
  kMetadataTime = 52,
  kModificationTime = 53,
  kSetModificationTime = 54,
  kMountedOnFileId = 55,
  kExclusiveCreateAttributes = 75,
  // Of NFSv4.2.
  kChangeType = 79,
  kModeAndUmask = 81,
  kExtendedAttributeSupport = 82,
};

// bitmap4. Bits beyond the stored words are merged into the last bit, which names no attribute.
class Bitmap {
 public:
  static constexpr uint32_t kWordBits = 32;
  static constexpr uint32_t kWordCount = 4;

  constexpr Bitmap() = default;
  constexpr Bitmap(std::initializer_list<Attribute> attributes) {
    for (const Attribute attribute : attributes) add_attribute(attribute);
  }

  constexpr void add_attribute(Attribute attribute) {
    const auto bit = static_cast<uint32_t>(attribute);
    words_[bit / kWordBits] |= 1U << (bit % kWordBits);
  }
  [[nodiscard]] constexpr bool has_attribute(Attribute attribute) const {
    return has_any_of({attribute});
  }
  [[nodiscard]] constexpr bool has_any_of(const Bitmap& other) const {
    return (*this & other) != Bitmap();
  }
  // Calls `function` with each attribute, in the order in which values are encoded.
  template <typename Function>
  void visit_attributes(Function function) const {
    for (uint32_t index = 0; index < kWordCount; ++index) {
      for (uint32_t word = words_[index]; word != 0; word &= word - 1) {
        function(static_cast<Attribute>((index * kWordBits) + __builtin_ctz(word)));
      }
    }
  }

  friend constexpr bool operator==(const Bitmap&, const Bitmap&) = default;
  friend constexpr Bitmap operator&(Bitmap left, const Bitmap& right) {
    for (uint32_t index = 0; index < kWordCount; ++index) left.words_[index] &= right.words_[index];
    return left;
  }
  friend constexpr Bitmap operator~(Bitmap bitmap) {
    for (uint32_t& word : bitmap.words_) word = ~word;
    return bitmap;
  }

  template <typename Coder>
  void transfer_fields(Coder& coder) {
    constexpr uint32_t kMaximumWordCount = 64;
    uint32_t count = kWordCount;
    while (count > 0 && words_[count - 1] == 0) --count;
    coder.transfer_values(count);
    coder.require_condition(count <= kMaximumWordCount);
    for (uint32_t index = 0; index < count && index < kMaximumWordCount; ++index) {
      uint32_t excess_word = 0;
      coder.transfer_values(index < kWordCount ? words_[index] : excess_word);
      if (excess_word != 0) words_.back() |= 1U << (kWordBits - 1);
    }
  }

 private:
  std::array<uint32_t, kWordCount> words_{};
};

// fattr4
struct AttributeList {
  Bitmap attributes;
  std::string_view values;
};

// nfs_ftype4
enum class ObjectType : uint32_t {
  kRegular = 1,
  kDirectory,
  kBlockDevice,
  kCharacterDevice,
  kSymlink,
  kSocket,
  kFifo,
};

enum class AceType : uint32_t { kAllow, kDeny };

// nfsace4
struct Ace {
  // Bits of `flags`.
  static constexpr uint32_t kFileInherit = 0x1;
  static constexpr uint32_t kDirectoryInherit = 0x2;
  static constexpr uint32_t kInheritOnly = 0x8;
  static constexpr uint32_t kIdentifiesGroup = 0x40;
  static constexpr uint32_t kInherited = 0x80;
  // Bits of `rights`.
  static constexpr uint32_t kReadData = 0x1;
  static constexpr uint32_t kWriteData = 0x2;
  static constexpr uint32_t kAppendData = 0x4;
  static constexpr uint32_t kExecute = 0x20;
  static constexpr uint32_t kDeleteChild = 0x40;
  static constexpr uint32_t kReadAttributes = 0x80;
  static constexpr uint32_t kWriteAttributes = 0x100;
  static constexpr uint32_t kDelete = 0x10000;
  static constexpr uint32_t kReadAcl = 0x20000;
  static constexpr uint32_t kWriteAcl = 0x40000;
  static constexpr uint32_t kSynchronize = 0x100000;

  AceType type = AceType::kAllow;
  uint32_t flags = 0;
  uint32_t rights = 0;
  std::string principal;
};

// nfstime4
struct Timestamp {
  int64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

// specdata4
struct DeviceNumber {
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
};

}  // namespace reelfs::nfs
