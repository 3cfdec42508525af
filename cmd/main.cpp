#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <iostream>
#include <sstream>

#include "base/version.h"
#include "command.h"
#include "freezeframe/ids.h"
#include "runtime/files/last_sound.h"
#include "runtime/heap.h"
#include "runtime/lock_watch.h"
#include "runtime/scheduling.h"
#include "text/cells.h"

namespace freezeframe {
namespace {

int exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::usage:
      return 2;
    case ErrorCode::unstable:
      return 3;
    case ErrorCode::expired:
    case ErrorCode::lost:
      return 4;
    case ErrorCode::unavailable:
      return 5;
    case ErrorCode::denied:
      return 6;
    case ErrorCode::mismatch:
      return 7;
    case ErrorCode::unsafe:
      return 8;
    case ErrorCode::rejected:
      return 9;
    default:
      return 1;
  }
}

// An error may quote a user's text, which must not steer the terminal.
std::string printable_lines(const std::string& message) {
  std::string text;
  std::istringstream lines(message);
  for (std::string line; std::getline(lines, line);) {
    append_text(text, line, Notation::table);
    text += '\n';
  }
  return text;
}

int report(const Error& error) {
  const bool plain = error.code == ErrorCode::failed;
  // Unlike fmt::print, this does not throw if nobody reads it.
  std::cerr << fmt::format("freezeframe: {}{}{}", plain ? "" : name_of(error.code),
                           plain ? "" : ": ", printable_lines(error.message));
  return exit_code(error.code);
}

// These may share a machine with nodes and gateways, and nothing live waits for them.
bool is_bulk_work(std::string_view command) {
  constexpr std::array bulk{"range", "summary", "events", "gaps",   "export",
                            "late",  "import",  "backup", "restore"};
  return std::ranges::count(bulk, command) != 0;
}

// What these print is only a log, so they go on without its reader. Any other command ends quietly
// when its reader does, as after `| head`.
bool is_service(std::string_view command) {
  constexpr std::array services{"node", "collector", "gateway", "serve", "publish"};
  return std::ranges::count(services, command) != 0;
}

using Actions = std::vector<std::pair<const CLI::App*, Action>>;

Actions define_commands(CLI::App& app) {
  constexpr std::array headings{"Start", "Write", "Read", "Operate", "Test", ""};
  std::vector<const Command*> commands = Command::all();
  std::ranges::sort(commands, {}, [](const Command* command) {
    return std::pair(command->section, std::string_view(command->name));
  });
  Actions actions;
  for (const Command* command : commands) {
    CLI::App* sub = app.add_subcommand(command->name, command->summary);
    sub->footer(fmt::format("Example:\n  {}", command->example));
    actions.emplace_back(sub, command->define(*sub));
    sub->group(headings.at(static_cast<std::size_t>(command->section)));
  }
  return actions;
}

int run(int argc, char** argv) {
  runtime::manage_heaps();
  CLI::App app("An exact, never-changing picture of every sensor at any instant.", "freezeframe");
  app.set_version_flag("--version", release_version());
  app.require_subcommand(0, 1);
  const Actions actions = define_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (std::string_view(error.what()) == "--cluster is required") {
      return report(
          {ErrorCode::usage,
           "give --cluster FILE, or set FREEZEFRAME_CLUSTER; `local up` makes a cluster"});
    }
    std::ostringstream complaint;
    const int code = app.exit(error, std::cout, complaint);
    fmt::print(stderr, "{}", printable_lines(complaint.str()));
    return code == 0 ? 0 : exit_code(ErrorCode::usage);
  }
  for (const auto& [sub, action] : actions) {
    if (!sub->parsed()) continue;
    if (is_bulk_work(sub->get_name())) runtime::yield_to_live_path(5);
    if (is_service(sub->get_name())) {
      std::signal(SIGPIPE, SIG_IGN);
      std::signal(SIGXFSZ, SIG_IGN);  // The log is a file, and has reached the limit on its size.
    }
    const Result<> result = action();
    if (!result) return report(result.error());
    if (is_service(sub->get_name())) return 0;
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      return report({ErrorCode::failed, "the output could not be written in full"});
    }
    return 0;
  }
  fmt::print(stderr, "{}", app.help());
  return exit_code(ErrorCode::usage);
}

}  // namespace
}  // namespace freezeframe

int main(int argc, char** argv) {
  freezeframe::runtime::LockWatch::allowed = true;
  freezeframe::keeps_last_sound_files = true;
  try {
    return freezeframe::run(argc, argv);
  } catch (const std::exception& error) {
    return freezeframe::report({freezeframe::ErrorCode::failed, error.what()});
  }
}
