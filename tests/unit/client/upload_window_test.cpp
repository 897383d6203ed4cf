#include "client/file/write_buffer.h"
#include "runtime/semaphore.h"
#include "runtime/wait_for_all.h"
#include "support/simulated_test.h"

namespace reelfs::client {
namespace {

// Transmits one piece at a time, and then waits for `server_delay`.
class LimitedLink final : public WriteSender {
 public:
  [[nodiscard]] uint32_t get_upload_size() const override { return kMaximumTransferSize; }
  Task<Result<uint64_t>> send_write(WriteRequest /*request*/) override { co_return 0; }
  Task<Result<std::string>> send_upload(UploadRequest /*request*/) override {
    {
      const Semaphore::Permit permit = co_await mutex_.acquire();
      co_await sleep_for(piece_duration);
    }
    co_await sleep_for(server_delay);
    ++piece_count;
    co_return "receipt";
  }
  void record_lost_write(ErrorCode /*code*/) override { ADD_FAILURE(); }
  void record_lost_range(LostRange /*range*/, const FileAuthority& /*authority*/) override {}
  Task<> store_loss_mark() override { co_return; }
  [[nodiscard]] uint64_t get_committed_size() const override { return 0; }

  Duration piece_duration = 80ms;
  Duration server_delay = 5ms;
  int piece_count = 0;

 private:
  Semaphore mutex_{1};
};

class UploadWindowTest : public SimulatedTest {
 protected:
  Task<> write_stream() {
    WriteBuffer& buffer = buffers_.emplace_back(budget_, window_, link_);
    const auto authority = std::make_shared<const FileAuthority>();
    const std::string piece(kMaximumTransferSize, 'x');
    for (uint64_t offset = 0;; offset += piece.size()) {
      buffer.add_write(authority, offset, piece);
      co_await buffer.wait_for_capacity();
    }
  }

  MemoryBudget budget_{size_t{256} << 20};
  UploadWindow window_;
  LimitedLink link_;
  std::list<WriteBuffer> buffers_;
  TaskScope streams_;
};

CO_TEST_F(UploadWindowTest, StreamsFillASlowLinkWithAShortBacklog) {
  for (int index = 0; index < 4; ++index) streams_.spawn_task(write_stream());
  co_await sleep_for(100 * link_.piece_duration);
  EXPECT_GE(link_.piece_count, 98);
  std::vector<Task<>> flushes;
  for (WriteBuffer& buffer : buffers_) flushes.push_back(buffer.flush_segments());
  const TimePoint start_time = get_loop().get_time();
  co_await wait_for_all(std::move(flushes));
  EXPECT_LE((get_loop().get_time() - start_time) / link_.piece_duration, 8);
}

CO_TEST_F(UploadWindowTest, StreamFillsALinkToADistantServer) {
  link_.server_delay = 600ms;
  streams_.spawn_task(write_stream());
  co_await sleep_for(100 * link_.piece_duration + link_.server_delay);
  EXPECT_GE(link_.piece_count, 95);
}

CO_TEST_F(UploadWindowTest, WindowGrowsAgainAfterCongestion) {
  link_.server_delay = 50ms;
  link_.piece_duration = 1s;
  streams_.spawn_task(write_stream());
  co_await sleep_for(30s);
  link_.piece_duration = 10ms;
  co_await sleep_for(2s);
  link_.piece_count = 0;
  co_await sleep_for(100 * link_.piece_duration);
  EXPECT_GE(link_.piece_count, 98);
}

}  // namespace
}  // namespace reelfs::client
