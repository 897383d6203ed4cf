# Tests of the reelfs executable, with real processes and mounts.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_reelfs_test(cluster_test SOURCES ${sources} CORES_PER_CASE 6 DEPENDS reelfs_cli)
add_dependencies(cluster_test reelfs)
target_compile_definitions(cluster_test PRIVATE
  REELFS_EXECUTABLE="$<TARGET_FILE:reelfs>" REELFS_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")
