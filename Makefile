VERSION ?= $(shell sed -n 's/^var Release = "\(.*\)"/\1/p' internal/base/version/version.go)
ARCHITECTURES ?= amd64 arm64
OUTPUT_DIRECTORY ?= dist
# Each multi-process test runs a cluster. Go's default, one package and one test of each per core, starves them on a large machine.
TEST_JOBS ?= $(shell cores=$$(nproc); echo $$((cores < 6 ? cores : 6)))
# A member drains only if its peers are faster, so these tests must not share saturated processors.
DRAIN_TESTS = ^TestDrain|^TestWatchResumesAfterItsGoAwayWasLost
# Its 50,000 sequential watch creations take over half of its timeout on idle processors, so it must not share them either.
CANCELLATION_TEST = ^TestClientV3SurvivesRequestedProgressDuringCancellations

.PHONY: build test test-quick release

# Builds bin/steadykv and bin/steadykv-bench.
build:
	go build -ldflags "-X steadykv.example/steadykv/internal/base/version.Release=$(VERSION)" -o bin/ ./cmd/...

# Runs the unit tests and a few simulator seeds, in about a minute.
test-quick:
	go test $$(go list ./... | grep -v '/internal/testing/sim$$')
	go test ./internal/testing/sim -run '^TestSeeds$$' -seeds 50

# Runs the unit tests and the simulator, then the multi-process tests.
test:
	go test ./...
	cd test && go test -count=1 -timeout 30m -p $(TEST_JOBS) -parallel $(TEST_JOBS) -skip '^TestRandomMixesOfAbusiveClients|$(DRAIN_TESTS)|$(CANCELLATION_TEST)' ./...
	cd test && go test -count=1 -run '$(DRAIN_TESTS)|$(CANCELLATION_TEST)' -p 1 ./...
# This one saturates the processors and forbids an election, so it runs alone.
	cd test && go test -count=1 ./abuse

# Builds one archive for each of ARCHITECTURES, and SHA256SUMS, in OUTPUT_DIRECTORY.
release:
	set -e; for architecture in $(ARCHITECTURES); do \
		name="steadykv-$(VERSION)-linux-$$architecture"; directory="$(OUTPUT_DIRECTORY)/$$name"; \
		rm -rf "$$directory"; \
		CGO_ENABLED=0 GOOS=linux GOARCH=$$architecture \
			go build -trimpath -ldflags "-X steadykv.example/steadykv/internal/base/version.Release=$(VERSION)" -o "$$directory/" ./cmd/...; \
		cp -R LICENSE README.md CHANGELOG.md docs deploy "$$directory"; \
		tar --owner=0 --group=0 --numeric-owner -C "$(OUTPUT_DIRECTORY)" -czf "$$directory.tar.gz" "$$name"; \
		rm -rf "$$directory"; \
	done
	cd "$(OUTPUT_DIRECTORY)" && sha256sum steadykv-$(VERSION)-*.tar.gz > SHA256SUMS
