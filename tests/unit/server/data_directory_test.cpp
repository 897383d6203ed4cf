#include "server/data_directory.h"

#include <gmock/gmock.h>

#include "support/simulated_test.h"
#include "unit/controller/map_fixtures.h"

namespace reelfs::server {
namespace {

using testing::HasSubstr;

class DataDirectoryTest : public SimulatedTest {
 protected:
  Result<std::optional<Manifest>> load_own_manifest() {
    return load_manifest(disk_, map_.cluster_id, NodeId(1));
  }
  void write_file(const std::string& path, std::string_view content) {
    ASSERT_TRUE(is_ok(disk_.open_file(path, OpenMode::kCreateIfMissing)
                          .value()
                          ->write_at(0, std::array{content})));
  }

  ClusterMap map_ = controller::create_initial_map(controller::make_specification(3)).value();
  SimulatedDisk disk_{simulator_.get_random()};
};

TEST_F(DataDirectoryTest, FormattingIsDurableAndHappensOnce) {
  EXPECT_FALSE(load_own_manifest().value().has_value());
  ASSERT_TRUE(is_ok(format_data_directory(disk_, map_, NodeId(1))));
  disk_.discard_unsynced_data();
  const Manifest manifest = load_own_manifest().value().value();
  EXPECT_TRUE(manifest.map == map_);
  EXPECT_NE(manifest.initial_disk, DiskId());
  EXPECT_TRUE(has_error(format_data_directory(disk_, map_, NodeId(1)), ErrorCode::kAlreadyExists));
}

TEST_F(DataDirectoryTest, RefusesAnotherClusterOrNode) {
  ASSERT_TRUE(is_ok(format_data_directory(disk_, map_, NodeId(2))));
  EXPECT_THAT(load_own_manifest().error().message, HasSubstr("belongs to node 2"));
  EXPECT_THAT(load_manifest(disk_, ClusterId(7), NodeId(2)).error().message,
              HasSubstr("belongs to cluster"));
}

TEST_F(DataDirectoryTest, RefusesANewerFormat) {
  write_file("manifest", "reelfs data directory, format 999\nanything");
  EXPECT_THAT(load_own_manifest().error().message, HasSubstr("has format 999"));
}

TEST_F(DataDirectoryTest, RefusesForeignContent) {
  write_file("notes.txt", "text");
  EXPECT_THAT(load_own_manifest().error().message, HasSubstr("notes.txt"));
}

TEST_F(DataDirectoryTest, DetectsEveryDamagedByte) {
  ASSERT_TRUE(is_ok(format_data_directory(disk_, map_, NodeId(1))));
  for (uint64_t offset = 0; disk_.corrupt_byte("manifest", offset); ++offset) {
    EXPECT_FALSE(load_own_manifest().has_value()) << "offset " << offset;
    disk_.corrupt_byte("manifest", offset);
  }
  EXPECT_TRUE(is_ok(load_own_manifest()));
}

}  // namespace
}  // namespace reelfs::server
