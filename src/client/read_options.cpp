#include "client/read_options.h"

#include <algorithm>
#include <atomic>

#include "base/fail.h"
#include "client/derive/expression.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe::reads {
namespace {

std::atomic<bool> shows_no_clock = false;

void add_referred(const derive::Term& term, std::vector<std::string>& names) {
  if (term.name == "of" && !term.arguments.empty()) names.push_back(term.arguments[0].name);
  for (const derive::Term& each : term.arguments) add_referred(each, names);
}

}  // namespace

void add_expressions(std::span<const std::string> texts, Wanted& wanted) {
  for (const std::string& text : texts) {
    wanted.binds_channels = true;
    if (text.find("of") == std::string::npos) continue;
    Result<derive::Definition> parsed = derive::parse_definition(text);
    if (!parsed) parsed = derive::parse_expression(text);
    if (parsed) add_referred(parsed->value, wanted.referred);
  }
}

void show_no_clock() { shows_no_clock = true; }

ReadTerms terms_of(Duration wait, std::optional<unsigned> replica,
                   std::vector<std::string> classes) {
  return {.deadline = steady_now() + std::clamp(wait, Duration{}, for_ever),
          .replica = replica,
          .wait = std::max(wait, Duration{}),
          .relayed = shows_no_clock,
          .classes = {std::move(classes)}};
}

ReadTerms terms_of(const ReadOptions& options) {
  ReadTerms terms = terms_of(options.wait, options.replica, options.classes);
  terms.classes.at = options.classes_at;
  terms.classes.by_groups = options.own_groups_only;
  terms.ahead = options.ahead;
  terms.allows_lost = options.allow_lost;
  return terms;
}

bool is_filtered(const ReadOptions& options) {
  return !options.sensors && !options.filter.takes_all();
}

Wanted wanted_by(const ReadOptions& options) {
  Wanted wanted{options.sensors, options.sensors ? SensorFilter() : options.filter,
                options.channels, options.current_names};
  if (!options.derive.empty()) wanted.channels.clear();  // They are chosen once all are there.
  wanted.counts = options.counts;
  wanted.classes = options.classes;
  wanted.aliases = options.aliases;
  wanted.names_at = options.names_at;
  wanted.classes_at = options.classes_at;
  wanted.allows_unmatched = options.allows_unmatched;
  wanted.binds_channels = !options.aliases.empty();
  add_expressions(options.derive, wanted);
  if (Selection& ids = wanted.ids) {
    std::ranges::sort(*ids);
    ids->erase(std::unique(ids->begin(), ids->end()), ids->end());
  }
  return wanted;
}

bool needs_catalog(const ReadOptions& options) {
  return is_filtered(options) || !options.channels.empty() || !options.aliases.empty();
}

ReadOptions of_final_view(ReadOptions options) {
  options.with_late = false;
  options.revision.reset();
  return options;
}

ReadOptions narrowed_to(std::vector<SensorId> sensors, ReadOptions options) {
  options.sensors = std::move(sensors);
  options.filter = {};
  options.allows_unmatched = true;
  return options;
}

ReadOptions with_classes_of(Instant at, ReadOptions options) {
  if (!options.classes.empty() && !options.classes_at) options.classes_at = at;
  return options;
}

ReadOptions pace_of(const ReadOptions& options) {
  return {.wait = options.wait,
          .replica = options.replica,
          .classes = options.classes,
          .classes_at = options.classes_at,
          .own_groups_only = options.own_groups_only,
          .ahead = options.ahead,
          .allow_lost = options.allow_lost};
}

Result<> check_instant(Instant at) {
  if (at > beginning_of_time && at < end_of_time) return {};
  return fail(ErrorCode::usage, "instants must lie between the years 1823 and 2116");
}

Result<> check_span(Instant from, Instant to) {
  if (from < beginning_of_time) return check_instant(from);
  TRY(check_instant(to));
  if (from <= to) return {};
  return fail(ErrorCode::usage, "the span starts at {}, after its end at {}", format_instant(from),
              format_instant(to));
}

}  // namespace freezeframe::reads
