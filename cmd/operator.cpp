#include "operator.h"

#include <unistd.h>

#include <iostream>

#include "directory/scope.h"
#include "text/cells.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe {

void OperatorOptions::add_to(CLI::App& app) {
  add_cluster_option(app, cluster);
  app.add_flag("--json", json, "Print one JSON object");
}

Result<std::unique_ptr<Admin>> OperatorOptions::connect(Role role) const {
  std::unique_ptr<Admin> admin = TRY(Admin::connect(cluster, role));
  admin->set_notices([](const std::string& text) { fmt::print(stderr, "{}\n", printable(text)); });
  return admin;
}

Result<std::unique_ptr<Admin>> OperatorOptions::connect_lightly(Role role, bool counts) const {
  std::unique_ptr<Admin> admin = TRY(connect(role));
  admin->hold_only(std::make_shared<directory::Wishes>(CatalogUse::minimal, counts));
  return admin;
}

void OperatorOptions::print(const nlohmann::ordered_json& as_json, std::string_view as_text) const {
  if (json) {
    fmt::print("{}", json_line(as_json));
  } else {
    fmt::print("{}", as_text);
  }
}

CLI::App& Verbs::add(const char* name, const char* summary, const char* example, Action action) {
  CLI::App& verb = *app_->add_subcommand(name, summary);
  verb.footer(fmt::format("Example:\n  {}", example));
  verbs_[name] = {std::make_shared<OperatorOptions>(), std::move(action)};
  verbs_[name].options->add_to(verb);
  return verb;
}

Result<> Verbs::operator()() const {
  const Verb& verb = verbs_.at(app_->get_subcommands().front()->get_name());
  *options_ = *verb.options;
  return verb.action();
}

bool answers_yes(std::string_view question) {
  fmt::print(stderr, "{} [y/N] ", question);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "yes";
}

Result<> confirm_deletion(const std::string& loss) {
  if (isatty(STDIN_FILENO) == 0) {
    return fail(ErrorCode::unsafe, "this would delete {} for good; give --yes to do so", loss);
  }
  if (answers_yes(fmt::format("Delete {} for good?", printable(loss)))) return {};
  return fail(ErrorCode::unsafe, "nothing was changed");
}

Result<CatalogPtr> fetch_catalog(Admin& admin) {
  Result<CatalogPtr> catalog = admin.catalog(2s);
  if (catalog && admin.stale()) {
    fmt::print(stderr, "The directory has no writer now, so this may be out of date.\n");
  }
  return catalog;
}

Result<std::optional<Duration>> parse_limit(std::string_view option, const std::string& text,
                                            std::string_view endless) {
  if (!endless.empty() && text == endless) return std::optional<Duration>();
  const Result<Duration> duration = parse_duration(text);
  if (!duration) return fail(ErrorCode::usage, "{}: {}", option, duration.error().message);
  return std::optional(*duration);
}

Result<> check_not_months(std::string_view option, const std::string& text) {
  const Result<Duration> duration = parse_duration(text);
  if (!duration || *duration <= 0ns || !text.ends_with('m') ||
      text.find_first_not_of("+0123456789.") != text.size() - 1) {
    return {};
  }
  const double minutes = std::chrono::duration<double, std::ratio<60>>(*duration).count();
  return fail(ErrorCode::unsafe,
              "{} {} means minutes, not months: write {}0s for that, or {:.0f}d for months", option,
              text, text, minutes * 31);
}

std::string describe_bytes(std::uint64_t bytes) {
  constexpr std::array units{"B", "kB", "MB", "GB", "TB", "PB", "EB"};
  auto amount = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; amount >= 999.5; ++unit) amount /= 1000;
  return fmt::format("{:.3g} {}", amount, units.at(unit));
}

std::string printable(std::string_view text) {
  std::string out;
  append_text(out, text, Notation::table);
  return out;
}

}  // namespace freezeframe
