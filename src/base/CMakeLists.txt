add_reelfs_module(base DEPENDS
  absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
  Boost::headers fmt::fmt spdlog::spdlog isal sodium)
