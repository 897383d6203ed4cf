pkg_check_modules(FUSE3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
add_reelfs_module(fuse DEPENDS reelfs_client reelfs_nfs PkgConfig::FUSE3
                  TEST_DEPENDS reelfs_simulation)
target_compile_definitions(reelfs_fuse PUBLIC FUSE_USE_VERSION=314)
