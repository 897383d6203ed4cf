add_reelfs_module(protocol DEPENDS reelfs_base)
