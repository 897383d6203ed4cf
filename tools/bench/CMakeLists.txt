add_reelfs_module(bench DEPENDS reelfs_client)
