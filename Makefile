# Every target does its own set-up, inside .venv and .tools. None needs root.
PYTHON ?= python3
BIN := .venv/bin
C_SOURCES := $(wildcard src/switchback/*/*.c)
# Workers for the tests on the wall clock: one for each core, up to this many. Each starts servers of its own,
# and those beyond the sixteenth wait while the machine is busy: see tests/room.py.
MAX_WORKERS ?= 30
TOOLS := etcd valkey seaweedfs promtool prometheus victoria-metrics kubernetes browsers node-example newest-python free-threaded-python

.PHONY: demo test go go-check go-example java newest-java tomcat java-check java-example pytest compiled-tests lint sanitize install $(TOOLS) nats valkey-example prometheus-example kubernetes-example lock clean

demo: install
	$(BIN)/switchback demo

# Set-up and lint run side by side, and end before the tests begin, since many of those wait in real time.
test:
	$(MAKE) --jobs 4 --output-sync lint compiled-tests go-check java-check $(TOOLS)
	$(MAKE) pytest

# The tests alone, once `make test` has set everything up. Those that need the CPU run first, and then those
# that wait in real time: see tests/phases.py. Status 5 means that PYTEST_ARGS left a phase with no test.
PYTEST = OPENBLAS_NUM_THREADS=1 SWITCHBACK_ETCD="$(CURDIR)/.tools/etcd" \
	$(BIN)/pytest -n auto --dist worksteal --durations 80 --failures-at-once
pytest: install
	$(PYTEST) -m "not wall_clock" --margins .margins/cpu.txt $(PYTEST_ARGS); first=$$?; \
	$(PYTEST) -m wall_clock --maxprocesses $(MAX_WORKERS) --margins .margins/wall-clock.txt $(PYTEST_ARGS); second=$$?; \
	case $$first$$second in 00|05|50) ;; *) echo "The phases ended with $$first and $$second."; exit 1;; esac

# Or else each worker of each phase compiles every test for itself.
compiled-tests: install
	-PYTHONDONTWRITEBYTECODE= OPENBLAS_NUM_THREADS=1 $(BIN)/pytest --collect-only -qq >/dev/null

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(CC) -fsyntax-only -Wall -Wextra -Wconversion -Wshadow -Werror $(C_SOURCES) \
		-isystem "$$($(BIN)/python -c 'import sysconfig; print(sysconfig.get_path("include"))')"

# The tests of the C modules, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: install
	scripts/sanitize.sh $(BIN)/python

install: .venv/.built

# An editable install compiles the C modules beside their sources.
.venv/.built: .venv/.installed $(C_SOURCES) $(wildcard src/switchback/*.h src/switchback/*/*.h)
	$(BIN)/pip install -qq --no-deps --no-build-isolation --editable .
ifdef PYTHONDONTWRITEBYTECODE  # Then every process would compile its imports as it starts.
	-$(BIN)/python -m compileall -qq -j 0 src .venv/lib
endif
	touch $@

.venv/.installed: requirements.lock pyproject.toml
	@$(PYTHON) -c 'import sys; sys.exit(0 if sys.version_info >= (3, 11) else \
		"Switchback needs Python 3.11 or later. Name one, as in: make PYTHON=python3.12")'
	$(PYTHON) -m venv .venv
	$(BIN)/pip install -qq --no-compile --no-deps --require-hashes -r requirements.lock
	touch $@

etcd: install .tools/etcd
	ln -sf ../../.tools/etcd $(BIN)/etcd

.tools/etcd:
	scripts/get-tool.sh .tools etcd

valkey: install .tools/valkey-server
	ln -sf ../../.tools/valkey-server $(BIN)/valkey-server

.tools/valkey-server:
	scripts/get-tool.sh .tools valkey-server

seaweedfs: install .tools/weed
	ln -sf ../../.tools/weed $(BIN)/weed

.tools/weed:
	scripts/get-tool.sh .tools weed

# For benchmarks/jetstream.py.
nats: install .tools/nats-server
	ln -sf ../../.tools/nats-server $(BIN)/

.tools/nats-server:
	scripts/get-tool.sh .tools $(@F)

promtool: install .tools/promtool
	ln -sf ../../.tools/promtool $(BIN)/promtool

.tools/promtool:
	scripts/get-tool.sh .tools promtool

prometheus: install .tools/prometheus .tools/prometheus-redis-exporter
	ln -sf ../../.tools/prometheus ../../.tools/prometheus-redis-exporter $(BIN)/

.tools/prometheus .tools/prometheus-redis-exporter:
	scripts/get-tool.sh .tools $(@F)

victoria-metrics: install .tools/victoria-metrics
	ln -sf ../../.tools/victoria-metrics $(BIN)/victoria-metrics

.tools/victoria-metrics:
	scripts/get-tool.sh .tools victoria-metrics

kubernetes: install .tools/helm .tools/kube-apiserver
	ln -sf ../../.tools/helm ../../.tools/kube-apiserver $(BIN)/

.tools/helm .tools/kube-apiserver:
	scripts/get-tool.sh .tools $(@F)

browsers: install .tools/chromium .tools/firefox
	ln -sf ../../.tools/chromium ../../.tools/firefox $(BIN)/

.tools/chromium .tools/firefox:
	scripts/get-browser.sh .tools $(@F)

node-example: install .tools/node
	ln -sf ../../.tools/node $(BIN)/node
	PATH="$$(dirname "$$(realpath .tools/node)"):$$PATH"; \
		for each in node valkey; do (cd examples/$$each && npm ci --silent --ignore-scripts) || exit; done

.tools/node:
	scripts/get-tool.sh .tools node

# The package as a user installs it, for the newest CPython, with the newest libraries.
newest-python: install .tools/python
	.tools/python -m venv .venv/newest
	.venv/newest/bin/pip install -qq . && rm -rf build

.tools/python .tools/python3.14t:
	scripts/get-tool.sh .tools $(@F)

# The SDK's wheel, for a Python that has no GIL.
free-threaded-python: install .tools/python3.14t
	.tools/python3.14t -m venv .venv/free-threaded
	.venv/free-threaded/bin/pip install -qq ./sdk && rm -rf sdk/build

go: install .tools/go
	ln -sf ../../.tools/go $(BIN)/go

.tools/go:
	scripts/get-tool.sh .tools go

go-check: export CGO_ENABLED = 0
go-check: go
	! "$$($(BIN)/go env GOROOT)/bin/gofmt" -l clients/go examples/go benchmarks/go_peer verification/promise_check/go_worker 2>&1 | grep .
	$(BIN)/go vet -C examples/go ./...
	$(BIN)/go vet -C verification/promise_check/go_worker ./...
	$(BIN)/go vet -C clients/go ./...
	$(BIN)/go test -C clients/go -count=1 ./...

go-example: go
	$(BIN)/python examples/relay/run.py go

java: install .tools/javac
	ln -sf ../../.tools/javac $(BIN)/javac

# For virtual threads.
newest-java: .tools/java

# For the servlet filter.
tomcat: .tools/tomcat

.tools/javac .tools/java .tools/tomcat:
	scripts/get-tool.sh .tools $(@F)

JAVAC := .tools/javac -encoding UTF-8 -Xlint:all -Xdoclint:all/protected -Werror -cp '.tools/classes:.tools/tomcat/*' -d .tools/classes
java-check: java newest-java tomcat
	rm -rf .tools/classes && mkdir .tools/classes
	$(JAVAC) $$(find clients/java/src/main -name '*.java')
	rm .tools/classes/module-info.class
	$(JAVAC) $$(find clients/java/src/test clients/java/servlet/src examples/java benchmarks verification -name '*.java')
	"$$(dirname "$$(realpath .tools/javac)")/java" -cp .tools/classes switchback.ClientTest
	.tools/java -Dvirtual=true -cp .tools/classes switchback.ClientTest
	.tools/java -cp '.tools/classes:.tools/tomcat/*' switchback.FilterTest

java-example: java
	$(BIN)/python examples/relay/run.py java

valkey-example: valkey node-example
	$(BIN)/python examples/valkey/run.py

kubernetes-example: etcd kubernetes
	$(BIN)/python -m examples.kubernetes.run

prometheus-example: prometheus
	$(BIN)/python examples/prometheus-metrics/run.py

# After a change to the dependencies in pyproject.toml.
lock:
	$(BIN)/pip install --quiet uv
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --generate-hashes --no-header \
		--extra dev pyproject.toml --output-file requirements.lock

clean:
	rm -rf .venv .tools build src/*.egg-info src/switchback/*/*.so
