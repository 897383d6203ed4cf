add_library(reelfs_simulation STATIC
  acl_check.cpp fault_injector.cpp faults.cpp random_options.cpp scenario.cpp seed_runner.cpp
  data_disk_faults.cpp garbage_check.cpp simulated_cluster.cpp snapshot_check.cpp
  small_disk_check.cpp snapshot_history.cpp topology_faults.cpp trash_check.cpp usage_check.cpp)
target_include_directories(reelfs_simulation PUBLIC ${CMAKE_SOURCE_DIR}/tests)
target_link_libraries(reelfs_simulation PUBLIC reelfs_admin reelfs_checker reelfs_server)

add_executable(reelfs_simulate main.cpp)
target_link_libraries(reelfs_simulate PRIVATE reelfs_simulation)
if(NOT REELFS_SANITIZERS)
  target_link_libraries(reelfs_simulate PRIVATE jemalloc)
endif()
set_target_properties(reelfs_simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_reelfs_test(simulation_test SOURCES scenario_test.cpp DEPENDS reelfs_simulation)
# The search for failing seeds is too slow under a sanitizer.
if(NOT REELFS_SANITIZERS)
  add_reelfs_test(planted_bug_test CORES_PER_CASE 2 SOURCES planted_bug_test.cpp
    DEPENDS reelfs_simulation)
endif()
add_test(NAME ${test_name_prefix}simulation_seeds COMMAND reelfs_simulate --seed 1 --seed-count 24)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cpp)
add_reelfs_test(scripted_scenario_test CORES_PER_CASE 1 SOURCES ${scenario_sources}
  DEPENDS reelfs_bench reelfs_simulation)
