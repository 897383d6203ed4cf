add_reelfs_module(history DEPENDS reelfs_checker reelfs_cli)

add_executable(reelfs-history main.cpp)
target_link_libraries(reelfs-history PRIVATE reelfs_history)
set_target_properties(reelfs-history PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
