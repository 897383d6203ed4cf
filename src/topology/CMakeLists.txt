add_reelfs_module(topology DEPENDS reelfs_rpc)
