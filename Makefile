# The front door. CMake and Ninja do the building.
BUILD ?= build
CMAKE_FLAGS ?=

.PHONY: all
all: $(BUILD)/build.ninja
	@ninja -C $(BUILD) freezeframe

$(BUILD)/build.ninja:
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
	  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_FLAGS)

# `make part-log` compiles src/log; `make unit-log` builds and runs tests/unit/log.
part-%: $(BUILD)/build.ninja
	@ninja -C $(BUILD) $@

unit-%: $(BUILD)/build.ninja
	@ninja -C $(BUILD) $@
	$(BUILD)/tests/$@ --gtest_brief=1
