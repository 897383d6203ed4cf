add_reelfs_module(soak DEPENDS reelfs_history)

add_executable(reelfs-soak main.cpp)
target_link_libraries(reelfs-soak PRIVATE reelfs_soak)
set_target_properties(reelfs-soak PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
