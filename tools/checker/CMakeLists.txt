add_reelfs_module(checker DEPENDS reelfs_client reelfs_nfs_client absl::hash)
