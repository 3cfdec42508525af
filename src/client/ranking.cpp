#include "freezeframe/ranking.h"

#include <algorithm>
#include <array>

#include "client/conditions.h"
#include "text/channel_columns.h"

namespace freezeframe {
namespace {

// That of the derived channel for a condition's expression.
constexpr std::string_view ranked_name = "ranked_value";

std::optional<Deviation> furthest_in(const Summary& summary, const reads::Condition& condition,
                                     const std::string& glob) {
  const Sensor& sensor = *summary.dataset->find(summary.sensor);
  const Threshold threshold{.comparison = condition.comparison};
  std::optional<Deviation> furthest;
  for (std::size_t i = 0; i < summary.cells.size(); ++i) {
    const Channel& channel = sensor.schema->channels[i];
    long double limit = reads::limit_for(channel.field.type, condition.limit);
    std::array<long double, 2> bounds{summary.cells[i].min, summary.cells[i].max};
    if (channel.field.type == ChannelType::int64 && i < summary.integers.size() &&
        !summary.integers[i].empty()) {
      if (may_be_rounded(condition.limit)) limit = condition.fine_limit;
      bounds = {static_cast<long double>(summary.integers[i].min),
                static_cast<long double>(summary.integers[i].max)};
    }
    for (const long double value : bounds) {
      const auto past = static_cast<double>(value - limit);
      const double deviation = std::abs(past);
      if (!reads::is_wanted(channel, {&glob, 1}) || !threshold.holds(past, 0) ||
          (furthest && furthest->deviation >= deviation))
        continue;
      furthest = {sensor.name, condition.is_expression ? condition.channel : channel.name,
                  unit_label(channel), static_cast<double>(value), deviation};
    }
  }
  return furthest;
}

}  // namespace

Result<std::vector<Deviation>> rank_sensors(Reader& reader, Instant from, Instant to,
                                            const std::string& condition,
                                            const ReadOptions& options) {
  ReadOptions read = TRY(reads::with_revision_for({&condition, 1}, reader, to, options));
  std::vector<derive::Wanted> definitions;
  const CatalogView view = TRY(reader.catalog_at(to, read));
  TRY(reads::check_has_one_meaning(condition, view));
  const reads::Condition parsed = TRY(reads::condition_of(condition, view, definitions));
  std::string glob = parsed.channel;
  if (parsed.is_expression) {
    if (parsed.channel == condition)
      return fail(ErrorCode::usage,
                  "to rank by it, the condition must compare one value with a number, as in "
                  "'rms(Va) < 60000'");
    TRY(reader.events(to, to, {condition}, read,
                      [](auto) { return Result<>(); }));  // For its mistakes.
    glob = ranked_name;
    read.derive.push_back(fmt::format("{} = {}", glob, parsed.channel));
  }
  if (read.channels.empty()) read.channels = {glob};
  std::vector<Deviation> ranking;
  TRY(reader.summary(from, to, 1, read, [&](const Summary& summary) -> Result<> {
    if (auto furthest = furthest_in(summary, parsed, glob)) ranking.push_back(std::move(*furthest));
    return {};
  }));
  std::ranges::stable_sort(ranking, std::greater(), &Deviation::deviation);
  return ranking;
}

}  // namespace freezeframe
