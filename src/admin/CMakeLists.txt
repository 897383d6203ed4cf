find_package(nlohmann_json REQUIRED)
add_reelfs_module(admin DEPENDS reelfs_server nlohmann_json::nlohmann_json
                  TEST_DEPENDS reelfs_simulation)
