add_reelfs_module(raft DEPENDS reelfs_rpc)
