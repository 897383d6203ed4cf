# It depends on no reelfs module, because it measures other file systems too.
add_executable(posix_bench file_operations.cpp main.cpp workloads.cpp)
target_include_directories(posix_bench PRIVATE ..)
target_link_libraries(posix_bench PRIVATE Threads::Threads)
set_target_properties(posix_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
