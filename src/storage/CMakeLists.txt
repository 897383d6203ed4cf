add_reelfs_module(storage DEPENDS reelfs_raft rocksdb)
