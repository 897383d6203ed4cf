add_reelfs_module(runtime DEPENDS reelfs_base OpenSSL::SSL Threads::Threads)
