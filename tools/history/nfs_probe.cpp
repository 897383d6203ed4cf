#include "history/nfs_probe.h"

#include "checker/check_history.h"

namespace reelfs::history {
namespace {

constexpr std::string_view kAbsentName = "probe";

}  // namespace

Task<Result<NfsProbe>> NfsProbe::prepare_probe(RecordNetwork& network, std::string address,
                                               std::string directory_name) {
  const Credentials credentials = checker::Worker::get_credentials();
  const nfs_client::Options options{.addresses = {std::move(address)},
                                    .user = credentials.user,
                                    .group = credentials.group,
                                    .silence_timeout = 2 * checker::kRefusalTimeout,
                                    .should_resend = false};
  NfsProbe probe;
  CO_ASSIGN_OR_RETURN(probe.session_,
                      co_await nfs_client::Session::create_session(network, options));
  CO_ASSIGN_OR_RETURN(const nfs_client::Object root,
                      co_await nfs_client::look_up_root(*probe.session_));
  CO_ASSIGN_OR_RETURN(
      const nfs_client::Object directory,
      co_await nfs_client::look_up_entry(*probe.session_, {root.handle, directory_name}));
  probe.directory_ = directory.handle;
  static_cast<void>(
      co_await nfs_client::look_up_entry(*probe.session_, {probe.directory_, kAbsentName}));
  co_return probe;
}

Task<checker::Outcome> NfsProbe::send_probe(size_t index) {
  using checker::convert_to_outcome;
  if (index % 3 == 0) {
    co_return convert_to_outcome(
        co_await nfs_client::look_up_entry(*session_, {directory_, kAbsentName}));
  }
  if (index % 3 == 1) {
    co_return convert_to_outcome(co_await nfs_client::get_attributes(*session_, directory_));
  }
  const std::string name = fmt::format("probe-{}", get_loop().generate_random());
  co_return convert_to_outcome(co_await nfs_client::create_object(*session_, {directory_, name},
                                                                  FileType::kDirectory, 0755));
}

}  // namespace reelfs::history
