add_reelfs_module(runtime DEPENDS reelfs_base IPSec_MB OpenSSL::SSL Threads::Threads)
