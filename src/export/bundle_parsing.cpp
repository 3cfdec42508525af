// The head of a bundle, and the lines that `verify` reads. Anyone may have written them.
#include <nlohmann/json.hpp>

#include "base/fail.h"
#include "export/bundle_format.h"
#include "text/time_text.h"

namespace freezeframe::bundle {
namespace {

using Json = nlohmann::ordered_json;

constexpr int format_version = 1;

std::string pretty(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

// The library copies and prints by recursion, so what lies deeper than a bundle goes is left out.
Json parse_shallow(std::string_view text) {
  constexpr int depth_max = 8;
  return Json::parse(
      text, [](int depth, Json::parse_event_t, const Json&) { return depth <= depth_max; });
}

tl::unexpected<Error> fail_for_damage(const char* file, std::string_view why) {
  return fail(ErrorCode::mismatch, "its {} is damaged: {}", file, why.substr(0, 200));
}

Result<Instant> instant_in(const Json& json, const char* file) {
  const Result<Instant> instant = parse_instant(json.get<std::string>());
  if (!instant) return fail_for_damage(file, instant.error().message);
  return *instant;
}

// The library would convert any number, and a large fraction is undefined as an integer.
std::uint64_t count_in(const Json& json) { return json.get_ref<const Json::number_unsigned_t&>(); }

}  // namespace

std::string print_head(const Head& head) {
  const ReadOptions& options = head.options;
  std::vector<std::array<std::string, 2>> tags;
  tags.reserve(options.filter.tags.size());
  for (const auto& [key, value] : options.filter.tags) tags.push_back({key, value});
  Json json({{"format", format_version},
             {"cluster", head.cluster},
             {"dataset", head.dataset},
             {"from", format_instant(head.from)},
             {"to", format_instant(head.to)},
             {"sensors", options.filter.globs},
             {"tags", tags},
             {"channels", options.channels},
             {"current_names", options.current_names},
             {"revision", options.revision ? Json(format_instant(*options.revision)) : Json()},
             {"guards_apostrophes", true},
             {"line_frequency", head.line_frequency},
             {"records", head.records},
             {"gaps", head.gaps},
             {"files", head.files},
             {"signer", head.signer.empty() ? Json() : Json(head.signer)}});
  if (!options.derive.empty()) json["derive"] = options.derive;
  if (!options.classes.empty()) json["classes"] = options.classes;
  for (const auto& [name, glob] : options.aliases)
    json["aliases"].push_back({{"name", name}, {"glob", glob}});
  if (!head.as_of_0_7) json["channel_rules"] = 2;
  if (!head.gaps_as_of_0_8 && head.gaps > 0) json["gap_rules"] = 2;
  if (head.names_sensors) json["names_sensors"] = true;
  if (!head.in_doubt.empty()) json["in_doubt"] = head.in_doubt;
  for (const auto& [sensor, states] : head.earlier_states)
    json["earlier_states"].push_back({{"id", raw(sensor)}, {"states", states}});
  if (!head.guards_apostrophes) json.erase("guards_apostrophes");
  return pretty(json);
}

Result<Head> parse_head(std::string_view text) {
  try {
    const Json json = parse_shallow(text);
    if (json.at("format").get<double>() != format_version) {
      return fail(ErrorCode::invalid, "it is of format {}, and this version reads only {}",
                  json.at("format").dump(), format_version);
    }
    Head head{json.at("cluster"), json.at("dataset")};
    head.from = TRY(instant_in(json.at("from"), head_file));
    head.to = TRY(instant_in(json.at("to"), head_file));
    json.at("sensors").get_to(head.options.filter.globs);
    for (const Json& tag : json.at("tags"))
      head.options.filter.tags.push_back({tag.at(0), tag.at(1)});
    json.at("channels").get_to(head.options.channels);
    if (json.contains("derive")) json.at("derive").get_to(head.options.derive);
    if (json.contains("classes")) json.at("classes").get_to(head.options.classes);
    for (const auto& alias : json.value("aliases", Json::array()))
      head.options.aliases.push_back({alias.at("name"), alias.at("glob")});
    head.as_of_0_7 = !json.contains("channel_rules");
    head.gaps_as_of_0_8 = !json.contains("gap_rules");
    head.names_sensors = json.value("names_sensors", false);
    head.in_doubt = json.value("in_doubt", std::vector<std::string>());
    for (const auto& each : json.value("earlier_states", Json::array()))
      each.at("states").get_to(head.earlier_states[SensorId(count_in(each.at("id")))]);
    head.options.current_names = json.at("current_names");
    if (!json.at("revision").is_null())
      head.options.revision = TRY(instant_in(json.at("revision"), head_file));
    head.guards_apostrophes = json.value("guards_apostrophes", false);
    head.line_frequency = json.at("line_frequency");
    head.records = count_in(json.at("records"));
    head.gaps = count_in(json.at("gaps"));
    head.files = count_in(json.at("files"));
    if (!json.at("signer").is_null()) head.signer = json.at("signer");
    return head;
  } catch (const Json::exception& error) {
    return fail_for_damage(head_file, error.what());
  }
}

Result<SensorId> parse_catalogue_line(std::string_view line) {
  try {
    const Json json = parse_shallow(line.substr(line.empty() ? 0 : 1));
    return SensorId{static_cast<std::uint32_t>(count_in(json.at("id")))};
  } catch (const Json::exception& error) {
    return fail_for_damage(catalogue_file, error.what());
  }
}

Result<std::pair<std::string, Gap>> parse_gap_line(std::string_view line) {
  try {
    const Json json = parse_shallow(line);
    Gap gap{.late_records = json.contains("late_records") ? count_in(json.at("late_records")) : 0};
    gap.from = TRY(instant_in(json.at("from"), gaps_file));
    gap.to = TRY(instant_in(json.at("to"), gaps_file));
    return std::pair(json.at("sensor").get<std::string>(), gap);
  } catch (const Json::exception& error) {
    return fail_for_damage(gaps_file, error.what());
  }
}

}  // namespace freezeframe::bundle
