cmake_minimum_required(VERSION 3.25)
project(reelfs VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(REELFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
set(REELFS_SEPARATE_SOURCES "" CACHE STRING "Regular expression of the sources to compile alone")
# Saves about 8% of the servers' CPU (journal/performance/metadata-speed.md). Off by default, because each link
# of reelfs then takes minutes of CPU. The Makefile turns it on.
option(REELFS_LTO "Optimize the program reelfs at link time" OFF)
# Saves a third of the compile time (journal/performance/ci-time.md). Off by default, because the
# program is slower. The preset "dev" turns it on.
option(REELFS_MINIMAL_INLINING "Inline only trivial functions" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers -ffile-prefix-map=${CMAKE_SOURCE_DIR}/=)
add_link_options(-fuse-ld=lld-19)
if(REELFS_LTO)
  # The objects also contain machine code, which the tests and tools link.
  set(lto_options -O3 -flto=thin -ffat-lto-objects)
endif()
if(REELFS_MINIMAL_INLINING)
  add_compile_options("SHELL:-mllvm -inline-threshold=20" "SHELL:-mllvm -inlinehint-threshold=20")
endif()
if(REELFS_SANITIZERS)
  add_compile_options(-fsanitize=${REELFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${REELFS_SANITIZERS})
endif()
if(REELFS_SANITIZERS STREQUAL "address,undefined")
  # Halves the compile time (journal/performance/ci-time.md). The omitted checks instrument every pointer use;
  # AddressSanitizer reports the null, dangling and out-of-bounds ones.
  add_compile_options(-fsanitize-address-outline-instrumentation
                      -fno-sanitize=alignment,function,null,object-size,vptr)
endif()

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

enable_testing()
include(cmake/modules.cmake)

# Lowest layer first. A module may depend only on modules that precede it.
foreach(directory
    src/base src/runtime src/rpc src/raft src/storage src/topology src/protocol src/chunk
    src/metadata src/controller src/gateway src/nfs src/failover src/server src/client src/admin
    src/transfer
    src/fuse src/nfs_client src/bench src/cli tools/checker tools/posix_bench tools/history
    tools/soak tools/fill_index tests/simulation tests/fuzz tests/cluster tests/known_bugs)
  if(EXISTS ${CMAKE_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
