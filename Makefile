# make                      build, and lay the result out in $(BUILD) as it would be installed
# make dev                  the same, incrementally, for a quick turn after each edit
# make install PREFIX=DIR   the same layout in DIR
# make dist                 a relocatable tarball and a Python wheel, in dist/
# make demo                 run the coastal model, kill a machine, and check the answer
# make options              generate docs/options.md from the command
# make check                the quick part of the tests
# make test                 formatting, lints and the tests, as CI runs them
# make test-long            the cases that take too long for that; run them before a release
# make dependencies         check the crates' licences, sources and duplicates, with cargo-deny
# make advisories           check them against RustSec's database, which is fetched from GitHub

BUILD ?= build
PREFIX ?= /usr/local
CARGO ?= cargo
CARGO_TARGET_DIR ?= target
export CARGO CARGO_TARGET_DIR

RELEASE := $(CARGO_TARGET_DIR)/release

.PHONY: all dev release install dist options packages demo check test test-long dependencies advisories cargo-deny clean
.NOTPARALLEL:

all: release
	@scripts/stage "$(RELEASE)" "$(BUILD)"

# Incremental code is split up differently, so measure and ship only what `make` builds.
dev:
	@CARGO_PROFILE_RELEASE_INCREMENTAL=true $(MAKE) --no-print-directory all

release:
	$(CARGO) build --release

install: release
	@scripts/stage "$(RELEASE)" "$(DESTDIR)$(PREFIX)"

dist:
	@packaging/dist dist

options: release
	"$(RELEASE)/regrow" __manual "$(RELEASE)"
	cp "$(RELEASE)/options.md" docs/

packages:
	@scripts/install-packages $$(sed 's/#.*//' scripts/packages.txt)

demo:
	@scripts/install-packages gcc libc6-dev gfortran jq libnetcdff-dev
	@$(MAKE) --no-print-directory all
	@scripts/demo "$(BUILD)"

check: packages
	@tests/run "$(BUILD)" --quick

test: packages
	@tests/run "$(BUILD)"

test-long: packages
	@tests/run "$(BUILD)" --long

dependencies: cargo-deny
	$(CARGO) deny check bans licenses sources

advisories: cargo-deny
	$(CARGO) deny check advisories

cargo-deny:
	@$(CARGO) deny --version >/dev/null 2>&1 || $(CARGO) install --locked cargo-deny

clean:
	$(CARGO) clean
	rm -rf "$(BUILD)" dist
