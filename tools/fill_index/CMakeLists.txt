add_executable(reelfs-fill-index main.cpp)
target_link_libraries(reelfs-fill-index PRIVATE reelfs_cli)
set_target_properties(reelfs-fill-index PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
