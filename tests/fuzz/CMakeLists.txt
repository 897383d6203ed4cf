set(target_sources acl_targets.cpp decoder_targets.cpp node_targets.cpp)
if(REELFS_SANITIZERS MATCHES "fuzzer")
  execute_process(
    COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a
    OUTPUT_VARIABLE libfuzzer_path OUTPUT_STRIP_TRAILING_WHITESPACE)
  add_executable(reelfs_fuzz libfuzzer_main.cpp ${target_sources})
  target_link_libraries(reelfs_fuzz PRIVATE reelfs_simulation ${libfuzzer_path})
else()
  add_reelfs_test(fuzz_replay_test SOURCES replay_test.cpp ${target_sources} DEPENDS reelfs_simulation)
endif()

# The decoders are compiled again here, with libFuzzer's coverage instrumentation.
if(REELFS_SANITIZERS MATCHES "address")
  set(source_directory ${CMAKE_SOURCE_DIR}/src)
  add_executable(nfs_call_fuzzer nfs_call_fuzzer.cpp ${source_directory}/nfs/wire/call.cpp
    ${source_directory}/nfs/acl_translation.cpp ${source_directory}/protocol/acl.cpp
    ${source_directory}/nfs/attribute_codec.cpp ${source_directory}/nfs/file_handle.cpp
    ${source_directory}/runtime/real/network/record_assembler.cpp)
  target_compile_options(nfs_call_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(nfs_call_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(nfs_call_fuzzer PRIVATE reelfs_base)
  set_target_properties(nfs_call_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  add_test(NAME nfs_call_fuzzer COMMAND nfs_call_fuzzer -seed=1 -runs=300000 -max_len=1024)
endif()
