#include "client/conditions.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "base/glob.h"

namespace freezeframe::reads {
namespace {

// Room for the longest name of a channel, and a number. Each event repeats its condition.
constexpr std::size_t condition_bytes_max = 1100;

bool has_channel(const Dataset& dataset, std::span<const SensorId> sensors, const auto& is_it) {
  const Schema* last = nullptr;
  return std::ranges::any_of(sensors, [&](SensorId id) {
    const Schema* schema = dataset.find(id)->schema.get();
    return std::exchange(last, schema) != schema && std::ranges::any_of(schema->channels, is_it);
  });
}

bool names_a_channel(const std::string& glob, const Dataset& dataset,
                     std::span<const SensorId> sensors) {
  return has_channel(dataset, sensors, [&](const Channel& each) {
    return is_wanted(each, {&glob, 1});
  });
}

}  // namespace

Result<Condition> condition_of(const std::string& text, const CatalogView& view,
                               std::vector<derive::Wanted>& definitions) {
  if (text.size() > condition_bytes_max)
    return fail(ErrorCode::usage, "a condition may have {} bytes", condition_bytes_max);
  Result<Condition> plain = parse_condition(text);
  if (plain && names_a_channel(plain->channel, *view.dataset, view.sensors)) return plain;
  const Result<derive::Definition> whole = derive::parse_expression(text);
  if (!whole)
    return plain && text.find_first_of("(\"'") == std::string::npos ? plain : fail(whole.error());
  derive::Wanted wanted{*whole, true, derive::Type::truth};
  Condition condition{text, text};
  if (plain && whole->value.name != "and" && whole->value.place == text.find_last_of("<>")) {
    wanted = {TRY(derive::parse_expression(plain->channel)), true, derive::Type::number};
    condition = *plain;
  }
  condition.is_expression = true;
  const auto has_its_name = [&](const derive::Wanted& each) {
    return each.is_for_a_condition && each.definition.name == condition.channel;
  };
  if (std::ranges::none_of(definitions, has_its_name)) definitions.push_back(std::move(wanted));
  return condition;
}

Result<> check_has_one_meaning(const std::string& text, const CatalogView& view) {
  const Result<Condition> plain = parse_condition(text);
  if (text.size() > condition_bytes_max || !plain || !is_pattern(plain->channel)) return {};
  const std::string& glob = plain->channel;
  const Result<derive::Definition> product = derive::parse_expression(glob);
  const auto is_just_that = [&](const Channel& each) { return each.name == glob; };
  if (!product || !names_a_channel(glob, *view.dataset, view.sensors) ||
      has_channel(*view.dataset, view.sensors, is_just_that))
    return {};
  const Result<derive::DerivationPtr> made = derive::Derivation::of(
      *view.dataset, view.sensors, {{*product, true, derive::Type::number}}, {},
      std::vector<SensorId>(), {.follows = true, .leaves_out_misfits = true});
  if (!made || !(*made)->fits_a_condition) return {};
  return fail(
      ErrorCode::usage,
      "in the condition '{}', '{}' is both a product and a glob of these sensors' channels: "
      "write '{}' for the product, or '{}' for the glob",
      text, glob, boost::replace_all_copy(glob, "*", " * "),
      boost::replace_all_copy(glob, "*", "**"));
}

Result<ReadOptions> with_revision_for(std::span<const std::string> conditions, Reader& reader,
                                      Instant to, const ReadOptions& options) {
  ReadOptions all = options;
  all.derive.insert(all.derive.end(), conditions.begin(), conditions.end());
  ReadOptions pinned = TRY(reader.with_revision(to, all));
  pinned.derive = options.derive;
  return pinned;
}

}  // namespace freezeframe::reads
