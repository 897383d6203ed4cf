# Tests of the reelfs executable, with real processes and mounts.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS mount/*.cpp nfs/*.cpp operations/*.cpp support/*.cpp)
add_reelfs_test(cluster_test SOURCES ${sources} STARTS_PROCESSES DEPENDS reelfs_history)
add_dependencies(cluster_test reelfs)
target_compile_definitions(cluster_test PRIVATE
  REELFS_EXECUTABLE="$<TARGET_FILE:reelfs>" REELFS_SOURCE_DIRECTORY="${CMAKE_SOURCE_DIR}")

# These also run in Linux guests, where the sanitizers do not work.
foreach(source failover/client_load.cpp moves/move_stress.cpp)
  cmake_path(GET source STEM program)
  add_executable(${program} ${source})
  target_compile_options(${program} PRIVATE -fno-sanitize=all)
  target_link_options(${program} PRIVATE -fno-sanitize=all)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
  add_dependencies(cluster_test ${program})
endforeach()

add_library(wrong_clock MODULE preload/wrong_clock.cpp)
add_dependencies(cluster_test wrong_clock)
target_compile_definitions(cluster_test PRIVATE WRONG_CLOCK_LIBRARY="$<TARGET_FILE:wrong_clock>")

add_library(hung_read MODULE preload/hung_read.cpp)
add_dependencies(cluster_test hung_read)
target_compile_definitions(cluster_test PRIVATE HUNG_READ_LIBRARY="$<TARGET_FILE:hung_read>")

add_library(delayed_message MODULE preload/delayed_message.cpp)
target_compile_options(delayed_message PRIVATE -fno-sanitize=all)
target_link_options(delayed_message PRIVATE -fno-sanitize=all)
add_dependencies(cluster_test delayed_message)
target_compile_definitions(cluster_test PRIVATE
  DELAYED_MESSAGE_LIBRARY="$<TARGET_FILE:delayed_message>")

# The stopped clusters of earlier releases open with their content.
file(GLOB archives CONFIGURE_DEPENDS ../fixtures/cluster-*.tar.xz)
foreach(archive IN LISTS archives)
  cmake_path(GET archive FILENAME archive_name)
  set(name ${test_name_prefix}stored_cluster_opens/${archive_name})
  add_test(NAME ${name} COMMAND ${CMAKE_SOURCE_DIR}/scripts/stored-cluster verify ${archive})
  set_tests_properties(${name} PROPERTIES
    ${process_test_properties} COST 100 ENVIRONMENT REELFS_BUILD_DIRECTORY=${CMAKE_BINARY_DIR})
endforeach()

# Histories of real clients under faults. The second test shows that the check can fail.
if(NOT REELFS_SANITIZERS)
  set(check_promises ${CMAKE_SOURCE_DIR}/scripts/check-promises --nodes 3)
  add_test(NAME promises_hold COMMAND ${check_promises} --rate 1 ${CMAKE_CURRENT_BINARY_DIR})
  add_test(NAME promise_check_detects_rollback
    COMMAND ${check_promises} --rate 0 ${CMAKE_CURRENT_BINARY_DIR}/rollback restore_every_disk)
  add_test(NAME promises_hold_with_stripes
    COMMAND ${check_promises} --nodes 12 --rate 0 ${CMAKE_CURRENT_BINARY_DIR}/stripes
            lose_fragments corrupt_fragments reboot_while_encoding)
  add_test(NAME promises_hold_with_data_disks
    COMMAND ${check_promises} --disks 2 --rate 1 ${CMAKE_CURRENT_BINARY_DIR}
            unmount_data_disks restore_data_disks empty_disks)
  set_tests_properties(promises_hold promises_hold_with_data_disks promises_hold_with_stripes
    promise_check_detects_rollback PROPERTIES
    ${process_test_properties} PROCESSORS 8 COST 200 ENVIRONMENT REELFS_BUILD_DIRECTORY=${CMAKE_BINARY_DIR})
  set_tests_properties(promise_check_detects_rollback PROPERTIES
    PASS_REGULAR_EXPRESSION "violation in scope 'library-.*violation in scope 'nfs-")
endif()

# The short form of the soak test.
if(NOT REELFS_SANITIZERS)
  add_library(read_errors MODULE soak/read_errors.cpp)
  set_target_properties(read_errors PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
  add_test(NAME soak_matches_model
    COMMAND ${CMAKE_SOURCE_DIR}/scripts/soak --nodes 3 --files 6000 --table-kib 2
            ${CMAKE_CURRENT_BINARY_DIR}/soak kill_cluster fail_reads fill_all_disks)
  set_tests_properties(soak_matches_model PROPERTIES
    ${process_test_properties} PROCESSORS 8 COST 200 ENVIRONMENT REELFS_BUILD_DIRECTORY=${CMAKE_BINARY_DIR})
endif()

if(NOT REELFS_SANITIZERS)
  add_test(NAME packages_need_no_system_library
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-packages $<TARGET_FILE:reelfs>)
  set_tests_properties(packages_need_no_system_library PROPERTIES ${process_test_properties})
endif()
