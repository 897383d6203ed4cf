# Entry points. Each installs the Debian packages that it needs.
.PHONY: build package test test-threads fuzz lint format run stop clean build-packages test-packages release-tree
.NOTPARALLEL:

CONFIGURE_OPTIONS := --log-level=WARNING

build: release-tree
	cmake --build build/release --target reelfs

package: build
	scripts/package build/release/reelfs build

test: test-packages release-tree
	cmake --preset address $(CONFIGURE_OPTIONS) >/dev/null
	scripts/test

FUZZ_SECONDS ?= 600
fuzz: test-packages
	cmake --preset fuzz $(CONFIGURE_OPTIONS) >/dev/null
	cmake --build build/fuzz --target reelfs_fuzz
	scripts/fuzz $(FUZZ_SECONDS)

# Real processes under ThreadSanitizer, with load and faults.
test-threads: test-packages release-tree
	cmake --preset thread $(CONFIGURE_OPTIONS) >/dev/null
	cmake --build build/thread --target reelfs
	cmake --build build/release --target reelfs-history
	REELFS_BUILD_DIRECTORY=$(CURDIR)/build/thread \
	  REELFS_HISTORY_TOOL=$(CURDIR)/build/release/reelfs-history \
	  scripts/check-promises --nodes 3 --rate 1 build/thread

lint: test-packages release-tree
	scripts/lint build/release

format: test-packages
	scripts/lint --format

run: build
	scripts/demo start build/demo

stop:
	scripts/demo stop build/demo

clean: stop
	rm -rf build

release-tree: build-packages
	cmake --preset release $(CONFIGURE_OPTIONS) -DREELFS_LTO=ON >/dev/null

build-packages:
	scripts/install-packages build

test-packages:
	scripts/install-packages test
