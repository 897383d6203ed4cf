# `make test` runs the tests of two builds in one CTest process.
if(REELFS_SANITIZERS)
  set(test_name_prefix sanitized/)
endif()

# `make test` runs the tests with the label "processes" apart from the others. Each of them has this
# many CPUs to itself, because it measures real time and pins threads.
set(process_test_core_count 4)
set(process_test_properties
  LABELS processes PROCESSOR_AFFINITY ON PROCESSORS ${process_test_core_count})

# Defines the library reelfs_<name> from the sources below the current directory, and the test
# executable <name>_test from the sources below tests/unit/<name>.
function(add_reelfs_module name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(reelfs_${name} STATIC ${sources})
  target_include_directories(reelfs_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
  target_compile_options(reelfs_${name} PRIVATE ${lto_options})
  target_link_libraries(reelfs_${name} PUBLIC ${ARG_DEPENDS})
  split_unity_build_by_directory(reelfs_${name})

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(test_sources)
    add_reelfs_test(${name}_test SOURCES ${test_sources} DEPENDS reelfs_${name} ${ARG_TEST_DEPENDS})
  endif()
endfunction()

# Makes each directory of the target one translation unit of a unity build. A source that matches
# REELFS_SEPARATE_SOURCES is compiled alone (journal/performance/ci-time.md).
function(split_unity_build_by_directory target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source)
    if(REELFS_SEPARATE_SOURCES AND source MATCHES "${REELFS_SEPARATE_SOURCES}")
      continue()
    endif()
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# Defines a GoogleTest executable in the build directory's tests/ and registers it with CTest.
# With CORES_PER_CASE, CTest runs each test case separately and reserves that many cores for it.
# With STARTS_PROCESSES, each case has process_test_properties and its own namespaces.
# Otherwise it divides the cases among four processes.
function(add_reelfs_test name)
  cmake_parse_arguments(ARG "STARTS_PROCESSES" "CORES_PER_CASE" "SOURCES;DEPENDS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_include_directories(${name} PRIVATE ${CMAKE_SOURCE_DIR}/tests)
  split_unity_build_by_directory(${name})
  # Optimizing test code takes longer than running it (journal/performance/ci-time.md).
  target_compile_options(${name} PRIVATE -O0)
  target_link_libraries(${name} PRIVATE ${ARG_DEPENDS} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  if(ARG_STARTS_PROCESSES)
    # gtest_discover_tests starts the executable through this command.
    set_target_properties(${name} PROPERTIES
      CROSSCOMPILING_EMULATOR "${CMAKE_SOURCE_DIR}/scripts/reap_descendants.py;unshare;--mount")
    set(case_properties ${process_test_properties})
  elseif(ARG_CORES_PER_CASE)
    set(case_properties PROCESSORS ${ARG_CORES_PER_CASE})
  endif()
  if(case_properties)
    include(GoogleTest)
    gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX "${test_name_prefix}" PROPERTIES ${case_properties})
  else()
    foreach(shard_index RANGE 3)
      set(test_name ${test_name_prefix}${name}/${shard_index})
      # The network namespace keeps concurrent tests from choosing the same port.
      add_test(NAME ${test_name} COMMAND unshare --net sh -c "ip link set lo up && exec \"$@\"" sh
                                         $<TARGET_FILE:${name}> --gtest_brief=1)
      set_tests_properties(${test_name} PROPERTIES
        ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard_index}")
    endforeach()
  endif()
endfunction()
