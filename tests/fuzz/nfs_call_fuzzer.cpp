// Feeds arbitrary bytes to every decoder that an unauthenticated NFS peer can reach.
#include "base/check.h"
#include "nfs/attribute_codec.h"
#include "nfs/wire/call.h"
#include "runtime/real/network/record_assembler.h"

namespace reelfs::nfs {
namespace {

// A decoded operation must encode to something that decodes to the same.
template <typename Arguments>
void check_operation(const Arguments& arguments) {
  const std::string encoded = encode_xdr(arguments);
  XdrDecoder decoder(encoded);
  const auto decoded = decoder.read_value<Arguments>();
  REELFS_CHECK(decoder.is_valid() && encode_xdr(decoded) == encoded,
               "an operation of {} bytes changed in a round trip", encoded.size());
  if constexpr (requires { arguments.attributes.values; }) {
    static_cast<void>(decode_attribute_changes(arguments.attributes));
  }
  if constexpr (requires { arguments.handle; }) {
    static_cast<void>(decode_file_handle({}, arguments.handle));
  }
}

void check_record(std::string_view record) {
  const auto call = decode_call(record);
  if (!call) return;
  REELFS_CHECK(call->operations.size() <= kMaximumOperationCount, "{} operations were decoded",
               call->operations.size());
  for (const Operation& operation : call->operations) {
    std::visit([](const auto& arguments) { check_operation(arguments); }, operation);
  }
}

void check_input(std::string_view input) {
  check_record(input);
  // A valid header lets a short run spend its time in the operations.
  check_record(
      encode_xdr(CallHeader(), std::string_view(), kNfsMinorVersion, uint32_t{1}).append(input));
  std::deque<Bytes> records;
  static_cast<void>(RecordAssembler().append_input(input, records));
}

}  // namespace
}  // namespace reelfs::nfs

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  reelfs::nfs::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
