#pragma once

#include "base/bytes.h"
#include "nfs/wire/opcode.h"
#include "nfs/wire/xdr.h"
#include "protocol/nfs_types.h"

namespace reelfs::nfs_client {

// Reads the results of a COMPOUND in order. Decoded string views point into the reply.
class CompoundReply {
 public:
  explicit CompoundReply(Bytes results)
      : results_(std::move(results)),
        decoder_(results_.get_view()),
        status_(decoder_.read_value<NfsStatus>()) {
    decoder_.read_value<std::string_view>();  // The tag.
    decoder_.read_value<uint32_t>();          // The result count.
  }

  // The status of the last operation that ran.
  [[nodiscard]] NfsStatus get_status() const { return status_; }
  [[nodiscard]] Bytes share_bytes(std::string_view view) const {
    return view.empty() ? Bytes() : results_.get_slice(view.data() - results_.data(), view.size());
  }

  template <typename Operation>
  Result<typename Operation::Response> read_result() {
    RETURN_IF_ERROR(read_status(Operation::kOpcode));
    auto response = decoder_.read_value<typename Operation::Response>();
    if (!decoder_.is_valid()) return make_error(ErrorCode::kCorruptData, "malformed NFS result");
    return response;
  }

  // Fails with the error of the first operation that failed.
  template <typename... Operations>
  Status skip_results() {
    Status status;
    static_cast<void>(((status = skip_result<Operations>()).has_value() && ...));
    return status;
  }

 private:
  template <typename Operation>
  Status skip_result() {
    if constexpr (requires { typename Operation::Response; }) {
      RETURN_IF_ERROR(read_result<Operation>());
      return {};
    } else {
      return read_status(Operation::kOpcode);
    }
  }
  Status read_status(nfs::Opcode opcode);

  Bytes results_;
  nfs::XdrDecoder decoder_;
  NfsStatus status_;
};

}  // namespace reelfs::nfs_client
