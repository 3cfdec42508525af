# The front door. CMake and Ninja do the building.
BUILD ?= build
CMAKE_FLAGS ?=
PYTHON ?= /usr/bin/python3
CORES := $(shell nproc)
NINJA := ninja -C $(BUILD) -j $(CORES)

.PHONY: all static benchmarks demo test lint clean
all: $(BUILD)/build.ninja
	@$(NINJA) freezeframe

static: $(BUILD)/build.ninja
	@$(NINJA) freezeframe-static

benchmarks: $(BUILD)/build.ninja
	@$(NINJA) storage-bench late-bench append-bench range-bench

demo: all
	@$(BUILD)/freezeframe demo

test: $(BUILD)/build.ninja
	@scripts/install-packages test
	@PYTHON=$(PYTHON) scripts/test $(BUILD)

lint: all
	@scripts/install-packages lint
	scripts/lint $(BUILD)

clean:
	rm -rf $(BUILD)

$(BUILD)/build.ninja:
	@scripts/install-packages build
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_FLAGS)

# `make part-log` compiles src/log; `make unit-log` builds and runs tests/unit/log.
part-%: $(BUILD)/build.ninja
	@$(NINJA) $@

unit-%: $(BUILD)/build.ninja
	@$(NINJA) $@
	$(BUILD)/tests/$@ --gtest_brief=1

.PHONY: deb wheel
deb: all
	@$(NINJA) client sql
	cpack --config $(BUILD)/CPackConfig.cmake -B $(BUILD)
	@rm -rf $(BUILD)/_CPack_Packages

wheel: all
	@scripts/install-packages wheel
	@$(NINJA) _native sql
	FREEZEFRAME_BUILD=$(BUILD) $(PYTHON) -m pip wheel --no-index --no-deps --no-build-isolation \
	  --wheel-dir $(BUILD) .
