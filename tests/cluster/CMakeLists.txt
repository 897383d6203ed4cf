# Tests of the reelfs executable, with real processes and mounts.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_reelfs_test(cluster_test SOURCES ${sources} CORES_PER_CASE 6 DEPENDS reelfs_checker reelfs_cli)
add_dependencies(cluster_test reelfs)
target_compile_definitions(cluster_test PRIVATE
  REELFS_EXECUTABLE="$<TARGET_FILE:reelfs>" REELFS_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")

# It also runs in Linux guests, where the sanitizers do not work.
add_executable(client_load failover/client_load.cpp)
target_compile_options(client_load PRIVATE -fno-sanitize=all)
target_link_options(client_load PRIVATE -fno-sanitize=all)
set_target_properties(client_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(cluster_test client_load)
