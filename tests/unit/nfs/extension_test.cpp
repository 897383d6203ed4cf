// NFSv4.2.
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

class NfsExtension : public NfsTest {
 protected:
  static constexpr uint64_t kPieceSize = kMaximumTransferSize;

  NfsExtension() { nfs_.minor_version = kExtendedMinorVersion; }

  std::string read_range(const OpenedFile& file, uint64_t offset, uint32_t length) {
    return std::string(nfs_.run_compound(PutHandleOperation{file.handle},
                                         ReadOperation{file.state, offset, length})
                           .get_result()
                           .data);
  }
};

TEST_F(NfsExtension, HolesAreCreatedAndFound) {
  const OpenedFile file = nfs_.open_file("sparse");
  const PutHandleOperation handle{file.handle};
  for (uint64_t index = 0; index < 3; ++index)
    nfs_.write_file(file, index * kPieceSize, std::string(kPieceSize, 'x'));
  ASSERT_EQ(nfs_.run_compound(handle, DeallocateOperation{{file.state, kPieceSize, kPieceSize}},
                              AllocateOperation{file.state, 4 * kPieceSize, 1})
                .status,
            NfsStatus::kOk);
  const auto seek_content = [&](uint64_t offset, SeekOperation::Content content) {
    return nfs_.run_compound(handle, SeekOperation{file.state, offset, content});
  };
  EXPECT_EQ(seek_content(0, SeekOperation::Content::kHole).get_result().offset, kPieceSize);
  EXPECT_EQ(seek_content(kPieceSize, SeekOperation::Content::kData).get_result().offset,
            2 * kPieceSize);
  EXPECT_EQ(seek_content(5 * kPieceSize, SeekOperation::Content::kHole).status,
            NfsStatus::kNoSuchDevice);
  EXPECT_EQ(read_range(file, kPieceSize - 1, 2), std::string("x\0", 2));
  EXPECT_EQ(read_range(file, 4 * kPieceSize, 9), std::string(1, '\0'));
}

TEST_F(NfsExtension, ExtendedAttributesAreSetListedInPagesAndRemoved) {
  using Mode = SetExtendedAttributeOperation::Mode;
  const OpenedFile file = nfs_.open_file("file");
  const auto run_operation = [&](const auto& operation) {
    return nfs_.run_compound(PutHandleOperation{file.handle}, operation);
  };
  const ChangeInfo change =
      run_operation(SetExtendedAttributeOperation{Mode::kCreate, "shot", "010"}).get_result();
  EXPECT_GT(change.after, change.before);
  EXPECT_EQ(run_operation(SetExtendedAttributeOperation{Mode::kCreate, "shot"}).status,
            NfsStatus::kAlreadyExists);
  EXPECT_EQ(run_operation(SetExtendedAttributeOperation{Mode::kReplace, "take"}).status,
            NfsStatus::kNoExtendedAttribute);
  EXPECT_EQ(run_operation(SetExtendedAttributeOperation{Mode::kEither, "take"}).status,
            NfsStatus::kOk);
  EXPECT_EQ(run_operation(GetExtendedAttributeOperation{"shot"}).get_result(), "010");

  constexpr uint32_t kOneNameSize = 24;
  EXPECT_EQ(run_operation(ListExtendedAttributesOperation{0, kOneNameSize - 1}).status,
            NfsStatus::kTooSmall);
  const auto first_page = run_operation(ListExtendedAttributesOperation{0, kOneNameSize});
  EXPECT_THAT(first_page.get_result(), testing::FieldsAre(1, testing::ElementsAre("shot"), false));
  EXPECT_THAT(run_operation(ListExtendedAttributesOperation{1, kOneNameSize}).get_result(),
              testing::FieldsAre(2, testing::ElementsAre("take"), true));
  EXPECT_EQ(run_operation(RemoveExtendedAttributeOperation{"shot"}).status, NfsStatus::kOk);
  EXPECT_EQ(run_operation(GetExtendedAttributeOperation{"shot"}).status,
            NfsStatus::kNoExtendedAttribute);
}

// Linux returns an empty list if its cached ACCESS result lacks this right.
TEST_F(NfsExtension, ExtendedAttributesOfAnUnreadableFileMayBeListed) {
  const OpenedFile file = nfs_.open_file("file");
  ASSERT_TRUE(is_ok(native_.run_task(
      session_.call(SetAttributesRequest{.inode = file.state.inode, .mode = 0600}))));
  nfs_.user = 1000;
  const AccessOperation access{AccessOperation::kListExtendedAttributes |
                               AccessOperation::kReadExtendedAttribute};
  EXPECT_EQ(nfs_.run_compound(PutHandleOperation{file.handle}, access).get_result().granted_rights,
            AccessOperation::kListExtendedAttributes);
}

}  // namespace
}  // namespace reelfs::nfs
