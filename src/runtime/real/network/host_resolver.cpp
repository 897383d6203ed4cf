#include "runtime/real/network/host_resolver.h"

namespace reelfs {
namespace {

// Well below the silence timeouts, which include the connection's setup.
constexpr Duration kCurrentAnswerTimeout = 50ms;

}  // namespace

Task<Result<SocketAddresses>> HostResolver::resolve_name(std::string address) {
  if (const Result<SocketAddress> numeric_address = resolve_numeric_address(address))
    co_return SocketAddresses{*numeric_address};
  Host& host = hosts_[address];
  if (!host.lookup_start_time) lookups_.spawn_task(run_lookup(address, host));
  const Duration remaining_time =
      *host.lookup_start_time + kCurrentAnswerTimeout - get_loop().get_time();
  if (!host.addresses) {
    co_await host.lookup_waiters.wait();
  } else if (remaining_time > Duration()) {
    co_await host.lookup_waiters.wait_for(remaining_time);
  }
  co_return host.addresses;
}

Task<> HostResolver::run_lookup(std::string address, Host& host) {
  host.lookup_start_time = get_loop().get_time();
  Result<SocketAddresses> addresses =
      co_await run_blocking(pool_, [address] { return resolve_all_addresses(address); });
  if (addresses || !host.addresses) host.addresses = std::move(addresses);
  host.lookup_start_time.reset();
  host.lookup_waiters.notify_all();
}

}  // namespace reelfs
