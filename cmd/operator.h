// What the commands for the catalogue and for operations have in common.
#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin.h"
#include "command.h"

namespace freezeframe {

struct OperatorOptions {
  std::string cluster;
  bool json = false;

  // --cluster and --json.
  void add_to(CLI::App& app);

  Result<std::unique_ptr<Admin>> connect(Role role) const;

  // For a command that needs few of the sensors, and wishes for those. `counts` is as in Wishes.
  Result<std::unique_ptr<Admin>> connect_lightly(Role role, bool counts = false) const;

  // Prints whichever form was asked for.
  void print(const nlohmann::ordered_json& as_json, std::string_view as_text) const;
};

// The subcommands of one command, such as `hold add`. As an Action, it runs the one that was given.
class Verbs {
 public:
  Verbs(CLI::App& app, OperatorOptions& options)
      : app_(app.require_subcommand(1)), options_(&options) {}

  CLI::App& add(const char* name, const char* summary, const char* example, Action action);
  Result<> operator()() const;

 private:
  // Each has options of its own: the verbs that were not given still read the environment, and
  // would overwrite a shared --cluster.
  struct Verb {
    std::shared_ptr<OperatorOptions> options;
    Action action;
  };

  CLI::App* app_;
  OperatorOptions* options_;
  std::map<std::string, Verb> verbs_;
};

// Puts the question on the terminal.
bool answers_yes(std::string_view question);

// Asks on a terminal, and otherwise fails with `unsafe`. `loss` says what would be deleted.
Result<> confirm_deletion(const std::string& loss);

// The catalogue, with a warning on standard error if it may be out of date.
Result<CatalogPtr> fetch_catalog(Admin& admin);

// A duration given for `option`, or nothing if it is the word `endless`.
Result<std::optional<Duration>> parse_limit(std::string_view option, const std::string& text,
                                            std::string_view endless = {});

// Fails with `unsafe` for a duration such as "6m", which could be meant as months, and deletes all
// but minutes. The message says how to write either.
Result<> check_not_months(std::string_view option, const std::string& text);

// Such as "1.5 GB".
std::string describe_bytes(std::uint64_t bytes);

// A user's text, safe to print on a terminal.
std::string printable(std::string_view text);

}  // namespace freezeframe
