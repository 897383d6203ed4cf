add_reelfs_module(failover DEPENDS reelfs_topology mnl spdlog::spdlog TEST_DEPENDS reelfs_simulation)
