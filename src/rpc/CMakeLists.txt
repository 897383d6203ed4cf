add_reelfs_module(rpc DEPENDS reelfs_runtime)
