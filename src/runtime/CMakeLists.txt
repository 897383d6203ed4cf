add_reelfs_module(runtime DEPENDS reelfs_base OpenSSL::SSL Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(reelfs_runtime PUBLIC IPSec_MB)
endif()
