#pragma once

#include <fmt/format.h>

#include <fstream>

#include "cluster/support/linux_guest_fixture.h"

namespace reelfs::cluster_test {

// Native mounts on the guest's Linux 6.1, whose sysctls a test may change.
class GuestMountTest : public LinuxGuestFixture {
 protected:
  void SetUp() override {
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
    GTEST_SKIP() << "the sanitizers do not work in a Linux guest";
#endif
    ASSERT_TRUE(start_cluster(1));
  }

  // Runs `script` in a directory of the guest that has the mounts `a` and `b`.
  Outcome run_in_guest(const std::string& script) const {
    std::ofstream(get_path("guest-script")) << R"sh(
      socat TCP4-LISTEN:"$1",fork,reuseaddr,nodelay TCP4:10.0.2.2:"$1",nodelay &>/dev/null &
      modprobe fuse
      for name in a b; do
        mkdir /mnt/$name
        reelfs mount --config cluster/client.toml --busy-poll 0 /mnt/$name
      done
      cd /mnt
    )sh" << script;
    const std::string address = get_node(0).address;
    return run_script(fmt::format(R"sh(
      "$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --forward {0} {1} \
        bash -euxo pipefail guest-script {0}
    )sh",
                                  address.substr(address.rfind(':') + 1), get_guest_options()));
  }

  [[nodiscard]] virtual std::string get_guest_options() const { return {}; }
};

// User-Mode Linux has no /proc/ID/syscall, so its mounts cannot inspect their callers.
class InspectableGuestMountTest : public GuestMountTest {
 protected:
  static void SetUpTestSuite() {
    ASSERT_TRUE(has_outcome(
        run_shell(
            "/",
            R"("$SOURCE_DIRECTORY"/tests/cluster/run-in-linux-guest --backend qemu --prepare)"),
        0, ""));
  }

  [[nodiscard]] std::string get_guest_options() const override { return "--backend qemu"; }
};

}  // namespace reelfs::cluster_test
