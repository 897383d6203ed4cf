#include <gtest/gtest.h>

#include "runtime/real/network/record_assembler.h"
#include "runtime/real/network/tcp_record_network.h"
#include "runtime/real/real_process.h"
#include "runtime/real/run_on_loop.h"
#include "runtime/wait_list.h"

namespace reelfs {
namespace {

using std::string_view_literals::operator""sv;

TEST(RecordAssembler, JoinsFragmentsWhereverTheInputIsSplit) {
  const auto stream = "\0\0\0\2gh\0\0\0\0\x80\0\0\1i\x80\0\0\0\x80\0\0\2jk"sv;
  for (size_t split = 0; split <= stream.size(); ++split) {
    RecordAssembler assembler;
    std::deque<Bytes> records;
    ASSERT_TRUE(assembler.append_input(stream.substr(0, split), records));
    ASSERT_TRUE(assembler.append_input(stream.substr(split), records));
    EXPECT_EQ(records, (std::deque{Bytes("ghi"), Bytes(), Bytes("jk")}));
  }
}

TEST(RecordAssembler, LimitsTheSumOfTheFragments) {
  const std::string fragment = std::string("\0\x0f\0\0"sv) + std::string(0x0f0000, 'x');
  RecordAssembler assembler;
  std::deque<Bytes> records;
  EXPECT_TRUE(assembler.append_input(fragment, records));
  EXPECT_TRUE(has_error(assembler.append_input(fragment, records), ErrorCode::kCorruptData));
}

// Returns what comes back from a server that echoes each record, until the connection closes.
Task<std::vector<std::string>> echo_records(TcpRecordNetwork& network,
                                            std::vector<std::string> records) {
  const std::string address = fmt::format("127.0.0.1:{}", find_free_ports(1).value());
  std::unique_ptr<Connection> accepted;
  network.accept_connections([&](std::unique_ptr<Connection> connection, const std::string& local) {
    EXPECT_EQ(local, address);
    accepted = std::move(connection);
    accepted->start_receiving(
        {[&](const Bytes& record) { accepted->send_frame(std::string(record.get_view())); },
         [](const Error& /*cause*/) {}});
  });
  EXPECT_TRUE(network.listen_on(address));

  std::vector<std::string> echoes;
  WaitList closing;
  const std::unique_ptr<Connection> connection = network.connect_to(address);
  connection->start_receiving({[&](const Bytes& record) {
                                 echoes.emplace_back(record.get_view());
                                 if (echoes.size() == records.size()) accepted.reset();
                               },
                               [&](const Error& /*cause*/) { closing.notify_all(); }});
  for (const std::string& record : records) connection->send_frame(record);
  EXPECT_TRUE(co_await closing.wait_for(1min));
  co_return echoes;
}

TEST(TcpRecordNetwork, CarriesRecordsThatExceedTheSocketBuffers) {
  std::vector<std::string> records;
  for (size_t index = 0; index < 400; ++index) {
    records.emplace_back(index % 20 == 1 ? kMaximumRecordSize : index, static_cast<char>(index));
  }
  const auto process = RealProcess::create({}).value();
  TcpRecordNetwork network;
  EXPECT_TRUE(run_task_on_loop(process->create_loop("test"), echo_records(network, records)) ==
              records);
  process->stop_threads();
}

}  // namespace
}  // namespace reelfs
