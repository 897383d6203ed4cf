// Opens below an export of files that have many links outside it.
#include "restricted_client.h"

namespace reelfs::server {
namespace {

// /private/secret has 100 more links outside the export, and then the link /show/shared.
class LinkHintTest : public AccessControlTest {
 protected:
  void SetUp() override {
    AccessControlTest::SetUp();
    const InodeId store = run_client(session_->create_directory({}, {private_, "store"}))->inode;
    for (int index = 0; index < 100; ++index) link_secret({store, std::to_string(index)});
    link_secret({show_, "shared"});
    worker_.emplace(start_worker());
    ASSERT_TRUE(is_ok(worker_->run_task(worker_->session->lookup_entry({}, shared_entry_))));
  }
  void link_secret(EntryName entry) {
    ASSERT_TRUE(is_ok(run_client(session_->link_inode({}, secret_, std::move(entry)))));
  }
  Result<OpenResponse> open_secret(client::OpenHints hints, uint8_t access_mask = kAccessRead) {
    OpenRequest request{worker_->session->get_id(), {}, secret_, access_mask};
    worker_->session->add_open_hints(request, std::move(hints));
    worker_->host.client.get_capabilities().attach_capabilities(request);
    return worker_->send_raw(std::move(request));
  }
  uint64_t get_page_count() {
    return simulator_.get_hooks().get_coverage_count("authorizer.link_page_searched");
  }

  const EntryName shared_entry_{kRootInode, "shared"};
  std::optional<RestrictedClient> worker_;
};

TEST_F(LinkHintTest, OpenByNameSearchesNoLinks) {
  EXPECT_TRUE(is_ok(worker_->run_task(worker_->session->open_entry({}, shared_entry_))));
  EXPECT_EQ(get_page_count(), 0);
}

TEST_F(LinkHintTest, OnlyTheFirstOpenWithoutANameSearchesTheLinks) {
  EXPECT_TRUE(is_ok(open_secret({})));
  const uint64_t page_count = get_page_count();
  EXPECT_GT(page_count, 1);
  EXPECT_TRUE(is_ok(open_secret({})));
  EXPECT_EQ(get_page_count(), page_count);
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {show_, "shared"}))));
  EXPECT_EQ(get_error_code(open_secret({})), ErrorCode::kStaleInode);
}

TEST_F(LinkHintTest, WrongNameNeitherRefusesNorAdmitsAnOpen) {
  const std::vector<EntryName> entries = {shared_entry_,        {kRootInode, "shot"},
                                          {private_, "secret"}, {secret_, "file"},
                                          {kRootInode, ""},     {InodeId(UINT64_MAX >> 1), "name"}};
  for (const EntryName& entry : entries) EXPECT_TRUE(is_ok(open_secret({.found_entry = entry})));
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {show_, "shared"}))));
  for (const EntryName& entry : entries)
    EXPECT_EQ(get_error_code(open_secret({.found_entry = entry})), ErrorCode::kStaleInode);
}

TEST_F(LinkHintTest, EarlierTokenAdmitsOnlyItsOwnRightsAndFile) {
  const OpenToken token = open_secret({}).value().token;
  ASSERT_TRUE(is_ok(worker_->run_task(client::resolve_path(*worker_->session, {}, "/shot/frame"))));
  const OpenToken frame_token = worker_
                                    ->run_task(worker_->session->call(OpenRequest{
                                        worker_->session->get_id(), {}, frame_, kAccessRead}))
                                    .value()
                                    .token;
  const OpenToken foreign_token =
      run_client(session_->call(OpenRequest{session_->get_id(), {}, secret_, kAccessRead}))
          .value()
          .token;
  ASSERT_TRUE(is_ok(run_client(session_->remove_entry({}, {show_, "shared"}))));
  EXPECT_TRUE(is_ok(open_secret({.earlier_token = token})));
  EXPECT_EQ(get_error_code(open_secret({.earlier_token = token}, kAccessWrite)),
            ErrorCode::kStaleInode);
  for (const OpenToken& other : {frame_token, foreign_token})
    EXPECT_EQ(get_error_code(open_secret({.earlier_token = other})), ErrorCode::kStaleInode);
}

}  // namespace
}  // namespace reelfs::server
