pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)
add_reelfs_module(cli DEPENDS
  reelfs_admin reelfs_bench reelfs_fuse reelfs_server reelfs_transfer
  prometheus-cpp-core PkgConfig::tomlplusplus)
target_compile_definitions(reelfs_cli PRIVATE REELFS_VERSION="${PROJECT_VERSION}")

# The status page is compiled in as a string literal.
file(READ monitoring/status_page.html status_page)
file(CONFIGURE OUTPUT status_page.html.inc CONTENT "R\"page(@status_page@)page\"\n" @ONLY)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitoring/status_page.html)
target_include_directories(reelfs_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(reelfs main.cpp)
target_link_libraries(reelfs PRIVATE reelfs_cli absl::failure_signal_handler absl::stacktrace
  absl::symbolize)
if(REELFS_LTO)
  target_link_options(reelfs PRIVATE ${lto_options} -Wl,--fat-lto-objects)
endif()
set_target_properties(reelfs PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# The sanitizers bring their own allocators.
if(NOT REELFS_SANITIZERS)
  target_link_libraries(reelfs PRIVATE jemalloc)
endif()
