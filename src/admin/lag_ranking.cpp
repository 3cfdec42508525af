#include "admin/lag_ranking.h"

#include <nlohmann/json.hpp>

#include "admin/timing.h"
#include "base/fail.h"
#include "directory/scope.h"
#include "gateway/seal_holds.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using Json = nlohmann::ordered_json;
using Ranked = LagRanking::Row;

constexpr std::size_t rows_max = 1000;

double mean_of(const LagSum& sum) { return sum.seconds / static_cast<double>(sum.samples); }

// A frontier is final whoever knows it, so a replica that was itself behind has too dark a view.
// One that was down for a while has missed that while.
const LagReport* best_view(const GroupStatus& status) {
  std::uint64_t most = 1;
  for (const auto& [node, replica] : status)
    most = std::max(most, replica.lag ? replica.lag->lags.all.samples : 0);
  const LagReport* best = nullptr;
  for (const auto& [node, replica] : status) {
    if (!replica.lag || replica.lag->lags.all.samples < most - most / 10) continue;
    if (best == nullptr || mean_of(replica.lag->lags.all) < mean_of(best->lags.all))
      best = &*replica.lag;
  }
  return best;
}

Ranked row_of(const Dataset& dataset, GroupId group, const Holder& holder) {
  switch (holder.kind) {
    case Holder::Kind::replica:
      return {group,
              "replica",
              fmt::format("node {}", raw(holder.node)),
              {},
              "is slow to hold the batches, or does not answer"};
    case Holder::Kind::no_writer:
      return {
          group, "group", describe_group(group), {}, "has no writer, so it waits out the lateness"};
    case Holder::Kind::silent_gateway:
      return {group, "gateway", holder.gateway, holder.gateway, "sends nothing"};
    default:
      break;
  }
  const auto reason = static_cast<gateway::HoldReason>(holder.seal.reason);
  if (holder.seal.sensor == no_sensor) {
    const bool is_of_all =
        reason >= gateway::HoldReason::lateness && reason < gateway::HoldReason::clock;
    return {group, "gateway", holder.gateway, holder.gateway,
            std::string(is_of_all ? "waits for its sensors' next reports" : describe(reason))};
  }
  const Sensor* sensor = dataset.find(holder.seal.sensor);
  return {group, "sensor",
          sensor != nullptr ? sensor->name : fmt::format("sensor {}", raw(holder.seal.sensor)),
          holder.gateway, std::string(describe(reason))};
}

void add_rows(const Dataset& dataset, GroupId group, const LagReport& report,
              std::vector<Ranked>& rows) {
  const auto samples = static_cast<double>(report.lags.all.samples);
  const auto weight_of = [&](const LagSum& held) {
    const double unheld = std::chrono::duration<double>(unheld_lag_max).count();
    return (held.seconds - unheld * static_cast<double>(held.samples)) / samples;
  };
  std::vector<LagReport::Share> shares = report.shares;
  std::erase_if(shares, [](const auto& each) { return each.held.samples == 0; });
  std::ranges::sort(shares, std::greater(), [&](const auto& each) { return weight_of(each.held); });
  std::map<std::pair<std::string_view, std::string>, std::pair<Ranked, LagSum>> by_name;
  for (const auto& [holder, held] : shares) {
    const Ranked row = row_of(dataset, group, holder);
    by_name.try_emplace({row.kind, row.name}, row, LagSum()).first->second.second.add(held);
  }
  for (auto& [name, each] : by_name) {
    auto& [row, held] = each;
    row.share = static_cast<double>(held.samples) / samples;
    row.time = report.step * static_cast<std::int64_t>(held.samples);
    row.mean_lag = std::chrono::round<Duration>(std::chrono::duration<double>(mean_of(held)));
    row.greatest_lag = held.greatest;
    row.weight = weight_of(held);
    rows.push_back(std::move(row));
  }
}

double milliseconds(Duration span) {
  return std::chrono::duration<double, std::milli>(
             std::chrono::round<std::chrono::microseconds>(span))
      .count();
}

}  // namespace

Result<Duration> parse_lag_span(const std::string& text) {
  Result<Duration> span = parse_duration(text);
  if (span && *span >= 1s && *span <= lag_kept_for) return span;
  return fail(ErrorCode::usage, "the span of `why` is from 1s to {}, such as 5m",
              format_duration(lag_kept_for));
}

LagRanking rank_holders(const Dataset& dataset, const ClusterStatus& statuses, Duration span) {
  LagRanking ranking{dataset.name, span};
  for (const auto& [group, status] : statuses) {
    const LagReport* report = best_view(status);
    if (report == nullptr) {
      ranking.unwatched.push_back(group);
      continue;
    }
    const Duration watched = report->step * static_cast<std::int64_t>(report->lags.all.samples);
    ranking.watched = std::max(ranking.watched, std::min(watched, span));
    ranking.lags.add(report->lags);
    add_rows(dataset, group, *report, ranking.rows);
  }
  std::ranges::stable_sort(ranking.rows, std::greater(), &Ranked::weight);
  ranking.rows.resize(std::min(ranking.rows.size(), rows_max));
  return ranking;
}

Result<LagRanking> rank_holders(Admin& admin, const Catalog& catalog, const std::string& name,
                                Duration span) {
  const Dataset& dataset = *TRY(catalog.dataset(name));
  if (dataset.archive)
    return fail(ErrorCode::usage, "'{}' is an archive, so it has no frontier that trails", name);
  std::map<GroupId, Nodes> asked;
  for (const GroupId id : dataset.groups) {
    if (const Group* group = catalog.find(id)) asked[id] = replicas_of(*group);
  }
  ClusterStatus statuses =
      admin.ask_replicas(asked, AskStatus{.lag_over = span}, timing::answer_wait);
  for (const auto& [id, nodes] : asked) statuses.try_emplace(id);
  directory::Wish named;
  for (const auto& [group, status] : statuses) {
    const LagReport* report = best_view(status);
    if (report == nullptr) continue;
    for (const auto& [holder, held] : report->shares) {
      if (holder.seal.sensor != no_sensor) named.ids.push_back(holder.seal.sensor);
    }
  }
  const CatalogPtr wider = admin.catalog_with(name, named, timing::answer_wait).value_or(nullptr);
  const Dataset* later = wider && !dataset.is_whole() ? wider->find(name) : nullptr;
  return rank_holders(later != nullptr && later->groups == dataset.groups ? *later : dataset,
                      statuses, span);
}

Duration lag_within(const LagHistogram& lags, double share) {
  std::uint64_t count = 0;
  for (std::size_t bucket = 0; bucket < lag_bounds.size(); ++bucket) {
    count += lags.count(bucket);
    if (static_cast<double>(count) >= share * static_cast<double>(lags.all.samples))
      return std::min(lag_bounds.at(bucket), lags.all.greatest);
  }
  return lags.all.greatest;
}

Json to_json(const LagRanking& ranking) {
  const LagHistogram& lags = ranking.lags;
  const auto samples = static_cast<double>(std::max<std::uint64_t>(lags.all.samples, 1));
  Json buckets = Json::array();
  for (std::size_t bucket = 0; bucket < lag_buckets; ++bucket) {
    const bool is_bounded = bucket < lag_bounds.size();
    buckets.push_back(
        {{"up_to_ms", is_bounded ? Json(milliseconds(lag_bounds.at(bucket))) : Json()},
         {"share", static_cast<double>(lags.count(bucket)) / samples}});
  }
  Json holders = Json::array();
  for (const Ranked& row : ranking.rows) {
    holders.push_back({{"kind", row.kind},
                       {"name", row.name},
                       {"gateway", row.gateway.empty() ? Json() : Json(row.gateway)},
                       {"group", row.group},
                       {"share", row.share},
                       {"time_ms", milliseconds(row.time)},
                       {"mean_lag_ms", milliseconds(row.mean_lag)},
                       {"max_lag_ms", milliseconds(row.greatest_lag)},
                       {"why", row.why}});
  }
  return {{"dataset", ranking.dataset},
          {"span_ms", milliseconds(ranking.span)},
          {"watched_ms", milliseconds(ranking.watched)},
          {"mean_lag_ms", 1000 * lags.all.seconds / samples},
          {"max_lag_ms", milliseconds(lags.all.greatest)},
          {"histogram", buckets},
          {"holders", holders},
          {"unwatched_groups", ranking.unwatched}};
}

}  // namespace freezeframe
