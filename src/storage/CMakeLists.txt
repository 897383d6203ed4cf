# All presets share one build of RocksDB, except that ThreadSanitizer must see its atomic operations.
if(REELFS_SANITIZERS STREQUAL "thread")
  set(rocksdb_flags -fsanitize=thread)
endif()
set(build_rocksdb ${CMAKE_SOURCE_DIR}/scripts/build-rocksdb)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS
             ${build_rocksdb} ${CMAKE_SOURCE_DIR}/patches/rocksdb-recovery.patch)
execute_process(COMMAND ${build_rocksdb} ${rocksdb_flags} COMMAND_ERROR_IS_FATAL ANY
                OUTPUT_VARIABLE rocksdb_directory OUTPUT_STRIP_TRAILING_WHITESPACE)
add_library(rocksdb STATIC IMPORTED GLOBAL)
set_target_properties(rocksdb PROPERTIES
  IMPORTED_LOCATION ${rocksdb_directory}/librocksdb.a
  INTERFACE_INCLUDE_DIRECTORIES ${rocksdb_directory}/include
  INTERFACE_LINK_LIBRARIES liblz4.a)

add_reelfs_module(storage DEPENDS reelfs_raft)
target_link_libraries(reelfs_storage PRIVATE rocksdb)
