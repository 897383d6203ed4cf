// The compounds that the clients of macOS and FreeBSD send, according to their source code.
#include "nfs/attribute_codec.h"
#include "unit/nfs/nfs_test.h"

namespace reelfs::nfs {
namespace {

constexpr GetAttributesOperation kGetFileAttributes{
    {Attribute::kType, Attribute::kChange, Attribute::kSize, Attribute::kFileId, Attribute::kMode}};

class NfsBsdClient : public NfsTest {
 protected:
  // Returns the flags of the new session. Both clients ask for these limits.
  uint32_t establish_session(std::string_view implementation_domain) {
    const auto identity = nfs_.send_call(nfs_.make_raw_call(
        ExchangeIdOperation{.verifier = 7,
                            .owner = "workstation",
                            .flags = kExchangeUseNonPnfs,
                            .implementation = ImplementationId{implementation_domain, "kernel"}}));
    nfs_.client = identity.get_result().client;
    const auto reply = nfs_.send_call(
        nfs_.make_raw_call(CreateSessionOperation{nfs_.client,
                                                  identity.get_result().sequence,
                                                  kSessionPersistent | kSessionBackChannel,
                                                  {0, 36864, 36864, 4096, 20, 64},
                                                  {0, 10000, 10000, 4096, 4, 8},
                                                  NfsClient::kCallbackProgram,
                                                  {CallbackSecurity{AuthFlavor::kSystem}}}));
    EXPECT_EQ(reply.status, NfsStatus::kOk);
    EXPECT_EQ(reply.get_result().fore_channel.maximum_operation_count, 20);
    nfs_.session = reply.get_result().session;
    nfs_.sequence = 0;
    EXPECT_THAT(nfs_.run_compound(ReclaimCompleteOperation()).status,
                testing::AnyOf(NfsStatus::kOk, NfsStatus::kCompleteAlready));
    return reply.get_result().flags;
  }

  std::string read_attribute(const OpenedFile& file, Attribute attribute) {
    return std::string(
        nfs_.run_compound(PutHandleOperation{file.handle}, GetAttributesOperation{{attribute}})
            .get_result()
            .values);
  }
};

class NfsMacOs : public NfsBsdClient {
 protected:
  static constexpr std::string_view kDomain = "apple.com";

  void SetUp() override {
    NfsBsdClient::SetUp();
    establish_session(kDomain);
    file_ = nfs_.open_file("file");
  }

  NfsStatus set_owner(Attribute attribute, std::string_view name) {
    return nfs_
        .run_compound(PutHandleOperation{file_.handle},
                      SetAttributesOperation{{}, {{attribute}, encode_xdr(name)}},
                      kGetFileAttributes)
        .status;
  }
  void expect_owner_id(Attribute attribute, std::string_view name, std::string_view expected_id) {
    EXPECT_EQ(set_owner(attribute, name), NfsStatus::kOk) << name;
    EXPECT_EQ(read_attribute(file_, attribute), encode_xdr(expected_id)) << name;
  }

  OpenedFile file_;
};

TEST_F(NfsMacOs, BlockedLockAfterAFailoverSetsNoStatusFlag) {
  EXPECT_FALSE(
      native_.run_task(open_natively("/file")->set_lock({.type = LockType::kExclusive})).value());
  nfs_.connect_to(NodeId(1));
  LockOperation lock = NfsClient::make_first_lock(file_, 0, 1);
  lock.type = RangeLockType::kBlockingWrite;
  const auto reply = nfs_.run_compound(PutHandleOperation{file_.handle}, kGetFileAttributes, lock);
  EXPECT_EQ(reply.status, NfsStatus::kDenied);
  EXPECT_EQ(reply.get_result<3>().status_flags, 0);
}

TEST_F(NfsMacOs, AbandonedSessionsDoNotPreventAReconnect) {
  const NfsSessionId first_session = nfs_.session;
  for (uint64_t offset = 0; offset < 10; ++offset) {
    nfs_.write_file(file_, offset, std::to_string(offset));
    nfs_.connect_to(NodeId(1));
    establish_session(kDomain);
  }
  EXPECT_EQ(nfs_.read_file(file_), "0123456789");
  EXPECT_EQ(nfs_.send_call(nfs_.make_raw_call(SequenceOperation{first_session, 99})).status,
            NfsStatus::kBadSession);
}

TEST_F(NfsMacOs, OwnerNamesAreResolved) {
  owner_ids_[{OwnerKind::kUser, "render"}] = 2001;
  owner_ids_[{OwnerKind::kUser, "render@other.example"}] = 2002;
  owner_ids_[{OwnerKind::kGroup, "render"}] = 3001;
  owner_ids_[{OwnerKind::kGroup, "wheel"}] = 10;
  expect_owner_id(Attribute::kOwner, "render", "2001");
  expect_owner_id(Attribute::kOwner, "render@other.example", "2002");
  expect_owner_id(Attribute::kOwner, "root", "0");
  expect_owner_id(Attribute::kOwnerGroup, "render@studio.example", "3001");
  expect_owner_id(Attribute::kOwnerGroup, "wheel", "0");

  const std::string name = encode_xdr(std::string_view("render"));
  const AttributeList group{{Attribute::kOwnerGroup}, name};
  const auto create_with_group = [&](const auto& operation) {
    return std::string(nfs_.run_compound(PutRootHandleOperation(), SaveHandleOperation(), operation,
                                         GetAttributesOperation{group.attributes})
                           .get_result()
                           .values);
  };
  OpenOperation open = NfsClient::make_open("created");
  open.create_mode = OpenOperation::CreateMode::kGuarded;
  open.attributes = group;
  const std::string expected_group = encode_xdr(std::string_view("3001"));
  EXPECT_EQ(create_with_group(open), expected_group);
  EXPECT_EQ(create_with_group(CreateOperation{.name = "directory", .attributes = group}),
            expected_group);
}

TEST_F(NfsMacOs, UnknownNamesAndSystemAccountsAreRefused) {
  owner_ids_[{OwnerKind::kGroup, "staff"}] = 50;
  owner_ids_[{OwnerKind::kGroup, "remote"}] = make_error(ErrorCode::kUnavailable);
  EXPECT_EQ(set_owner(Attribute::kOwnerGroup, "staff"), NfsStatus::kBadOwner);
  EXPECT_EQ(set_owner(Attribute::kOwnerGroup, "unknown"), NfsStatus::kBadOwner);
  EXPECT_EQ(set_owner(Attribute::kOwnerGroup, "4294967296"), NfsStatus::kBadOwner);
  EXPECT_EQ(set_owner(Attribute::kOwnerGroup, "remote"), NfsStatus::kDelay);
  EXPECT_EQ(read_attribute(file_, Attribute::kOwnerGroup), encode_xdr(std::string_view("0")));
}

TEST(OwnerNames, SystemLookupFindsRoot) {
  EXPECT_EQ(look_up_system_owner(OwnerKind::kUser, "root").value(), 0);
  EXPECT_EQ(look_up_system_owner(OwnerKind::kGroup, "root").value(), 0);
}

class NfsFreeBsd : public NfsBsdClient {
 protected:
  void SetUp() override {
    NfsBsdClient::SetUp();
    nfs_.minor_version = kExtendedMinorVersion;
    EXPECT_EQ(establish_session("freebsd.org"), kSessionPersistent | kSessionBackChannel);
  }
};

TEST_F(NfsFreeBsd, CopyIsUnsupportedAlsoWithOnlyReadPermissionOnTheSource) {
  nfs_.write_file(nfs_.open_file("source"), 0, "frame");
  const OpenedFile destination = nfs_.open_file("destination");
  nfs_.user = 2001;
  const OpenedFile source = nfs_.open_file("source", kNfsShareRead);
  const std::string change = read_attribute(source, Attribute::kChange);
  const std::string server_time = encode_xdr(uint32_t{0});
  const SetAttributesOperation set_access_time{source.state,
                                               {{Attribute::kSetAccessTime}, server_time}};
  EXPECT_EQ(
      nfs_.run_compound(PutHandleOperation{source.handle}, SaveHandleOperation(), set_access_time,
                        kGetFileAttributes, PutHandleOperation{destination.handle},
                        WholeFileCopyOperation{source.state, destination.state}, kGetFileAttributes)
          .status,
      NfsStatus::kNotSupported);
  EXPECT_EQ(read_attribute(source, Attribute::kChange), change);
  EXPECT_THAT(nfs_.run_compound(PutHandleOperation{source.handle}, set_access_time).status,
              testing::AnyOf(NfsStatus::kAccessDenied, NfsStatus::kNotPermitted));
}

// After NFS4ERR_NOT_SAME, the client would append the data again.
TEST_F(NfsFreeBsd, ResentAppendPassesItsSizeVerification) {
  const OpenedFile file = nfs_.open_file("log");
  const auto call = nfs_.make_call(PutHandleOperation{file.handle}, kGetFileAttributes,
                                   VerifyOperation{{{Attribute::kSize}, encode_xdr(uint64_t{0})}},
                                   WriteOperation{file.state, 0, Stability::kFileSync, "line"},
                                   kGetFileAttributes);
  crash_during_call(call, "nfs.compound_executed");
  nfs_.connect_to(NodeId(1));
  EXPECT_EQ(nfs_.send_call(call).status, NfsStatus::kOk);
  EXPECT_EQ(nfs_.read_file(file), "line");
}

}  // namespace
}  // namespace reelfs::nfs
