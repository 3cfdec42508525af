// Each command is a file that defines one Command, which registers it.
#pragma once

// Not CLI.hpp: its formatters would be compiled again for each command. main.cpp has them.
#include <CLI/App.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/fail.h"

namespace freezeframe {

// Runs once the command line is parsed. `main` prints an error and turns it into the exit code.
using Action = std::function<Result<>()>;

// The headings of `--help`, in order.
enum class Section { start, write, read, operate, test, hidden };

struct Command {
  // `define` adds the options and returns the action, which owns whatever the options point to.
  Command(Section section, const char* name, const char* summary, const char* example,
          Action (*define)(CLI::App&));

  static std::vector<const Command*>& all();

  Section section;
  const char* name;
  const char* summary;
  const char* example;
  Action (*define)(CLI::App&);
};

// --cluster FILE, which defaults to $FREEZEFRAME_CLUSTER.
void add_cluster_option(CLI::App& app, std::string& file);

// For a list of arguments by position. CLI11 would read one such as "[12]" as a list itself.
CLI::Option* take_as_typed(CLI::Option* list);

// --dataset NAME, which defaults to "live".
void add_dataset_option(CLI::App& app, std::string& name);

}  // namespace freezeframe
