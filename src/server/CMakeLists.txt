add_reelfs_module(server DEPENDS reelfs_controller reelfs_failover reelfs_gateway reelfs_metadata reelfs_nfs spdlog::spdlog
                  TEST_DEPENDS reelfs_simulation)
