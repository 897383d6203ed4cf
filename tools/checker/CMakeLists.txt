add_reelfs_module(checker DEPENDS reelfs_client absl::hash)
