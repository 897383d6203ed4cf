# The static library calls its own functions and reads its thread-local variables directly
# (journal/metadata-speed.md).
if(REELFS_SANITIZERS)
  set(rocksdb_libraries rocksdb)
else()
  set(rocksdb_libraries librocksdb.a bz2 gflags lz4 snappy z zstd)
endif()
add_reelfs_module(storage DEPENDS reelfs_raft ${rocksdb_libraries})
