.PHONY: build test

# Builds bin/steadykv and bin/steadykv-bench.
build:
	go build -o bin/ ./cmd/...

# Runs the unit tests and the simulator, then the multi-process tests.
test:
	go test ./...
	cd test && go test -count=1 -timeout 30m ./...
