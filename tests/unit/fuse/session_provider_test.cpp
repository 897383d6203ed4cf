#include "fuse/session_provider.h"

#include "unit/client/fake_cluster.h"

namespace reelfs::fuse {
namespace {

class SessionProviderTest : public client::FakeClusterTest {
 protected:
  Task<> end_outage_after(Duration delay) {
    co_await sleep_for(delay);
    state.addresses_without_quorum.clear();
  }

  SessionProvider provider_{client_};
};

CO_TEST_F(SessionProviderTest, RenewedSessionNeedsNoCheck) {
  CO_ASSERT_OK_AND_ASSIGN(const auto session, co_await provider_.obtain_session());
  co_await sleep_for(5min);
  EXPECT_EQ(provider_.find_live_session(), session);
}

CO_TEST_F(SessionProviderTest, OperationThatStartsDuringALongOutageGetsANewSession) {
  CO_ASSERT_OK_AND_ASSIGN(const auto first_session, co_await provider_.obtain_session());
  state.addresses_without_quorum.insert(state.directory.addresses.begin(),
                                        state.directory.addresses.end());
  co_await sleep_for(30s);
  state.are_sessions_expired = true;
  TaskScope scope;
  scope.spawn_task(end_outage_after(70s));
  CO_ASSERT_OK_AND_ASSIGN(const auto second_session, co_await provider_.obtain_session());
  EXPECT_NE(second_session, first_session);
  EXPECT_FALSE(second_session->has_ended());
}

CO_TEST_F(SessionProviderTest, UnavailableHomeShardDelaysNoOperation) {
  CO_ASSERT_OK_AND_ASSIGN(const auto session, co_await provider_.obtain_session());
  state.drops_keep_alives = true;
  for (int index = 0; index < 600; ++index) {
    CO_ASSERT_TRUE(provider_.find_live_session() == session);
    co_await sleep_for(200ms);
  }
}

}  // namespace
}  // namespace reelfs::fuse
