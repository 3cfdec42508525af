#include "check/store_checker.h"

#include <algorithm>

#include "base/check.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

constexpr std::uint32_t sensor_ids_max = 24;

std::string name(const StoreChecker::Subject& subject, std::string_view what, Instant at) {
  return fmt::format("{}'s {} of group {} at {}", show(subject.node), what, raw(subject.group),
                     show(at));
}

using Counts =
    std::map<std::pair<SensorId, std::uint32_t>, std::uint64_t>;  // By sensor and window.

std::string list(const Counts& counts) {
  std::string text;
  for (const auto& [cell, count] : counts)
    text += fmt::format(" {}/{}:{}", raw(cell.first), cell.second, count);
  return text;
}

}  // namespace

Instant StoreChecker::draw_instant(Instant limit) {
  Random& random = world_.random();
  const Instant recent = std::min(limit, world_.now());
  if (random.one_in(3) || limit < start_of_run - 24h) return limit;
  const Instant at = recent - random.any_scale(100us, 2s);
  if (random.one_in(2)) return at;
  const Records near = truth_.range({}, at, std::min(limit, at + 5ms), {});
  return near.empty() ? at : near.stamp[0] - Duration(random.below(2));
}

Selection StoreChecker::draw_filter() {
  if (!world_.random().one_in(4)) return std::nullopt;
  std::vector<SensorId> sensors{SensorId{0}};
  for (std::uint32_t id = 1; id < sensor_ids_max; ++id) {
    if (world_.random().one_in(3)) sensors.push_back(SensorId{id});
  }
  return sensors;
}

Revision StoreChecker::draw_revision(const Subject& subject) {
  if (!subject.last_revision || !world_.random().one_in(3)) return std::nullopt;
  return draw_instant(*subject.last_revision);
}

void StoreChecker::spot_check(const Subject& subject) {
  if (subject.frontier == beginning_of_time) return;
  const Instant at = draw_instant(subject.frontier);
  const Action nothing = [] {};
  if (subject.checker->latest().settings.rollup && at > start_of_run) check_summary(subject, at);
  switch (world_.random().below(4)) {
    case 0:
      return check_digest(subject, at, nothing);
    case 1: {
      const Instant from = std::min(at, world_.now()) - world_.random().any_scale(1ms, 300ms);
      const auto page = world_.random().pick<std::uint32_t>({3, 20, 1000});
      return check_range(subject, {from, at, draw_filter(), {}, page, draw_revision(subject)}, {},
                         nothing);
    }
    default:
      return check_picture(subject, {at, draw_filter(), false, draw_revision(subject)}, nothing);
  }
}

void StoreChecker::audit(const Subject& subject, const Action& passed) {
  // Well clear of the horizon, which goes on moving.
  const std::optional<Duration> retention = subject.checker->latest().settings.retention;
  const Instant from = std::max(subject.history->horizon(),
                                retention ? subject.frontier - *retention / 2 : beginning_of_time);
  RangeQuery all{std::min(from, subject.frontier), subject.frontier};
  if (world_.random().one_in(2)) all.revision = subject.last_revision;
  check_range(subject, all, {}, [=, this] {
    check_picture(subject, {subject.frontier},
                  [=, this] { check_digest(subject, subject.frontier, passed); });
  });
}

void StoreChecker::ask(const Subject& subject, const Query& query, Instant earliest,
                       std::function<void(const QueryAnswer&)> check) {
  subject.history->query(query, [=, this, check = std::move(check)](Result<QueryAnswer> answer) {
    if (answer) {
      check(*answer);
      return;
    }
    if (world_.traces_messages()) {
      world_.note("{}: {}", name(subject, "refusal", earliest), answer.error().message);
    }
    if (answer.error().code != ErrorCode::expired) return;
    RARE_PATH("sim: an instant has expired");
    const Revision revision = revision_of(query);
    REQUIRE(
        subject.checker->may_have_expired(earliest, instant_needed(query)) ||
            (revision &&
             (*revision < earliest || subject.checker->may_have_expired(*revision, *revision)) &&
             subject.checker->may_have_expired(beginning_of_time, *revision)),
        "P3: {} is within retention", name(subject, "refusal", earliest));
  });
}

void StoreChecker::check_picture(const Subject& subject, const PictureQuery& query,
                                 const Action& passed) {
  ask(subject, query, query.at, [=, this](const QueryAnswer& answer) {
    require_same(decoded(std::get<PictureAnswer>(answer.body).records),
                 truth_.picture(subject.group, query.at, query.sensors, query.revision),
                 name(subject, "picture", query.at) + show(query.revision));
    passed();
  });
}

void StoreChecker::check_range(const Subject& subject, const RangeQuery& query,
                               const Records& so_far, const Action& passed) {
  ask(subject, query, query.from, [=, this](const QueryAnswer& answer) {
    const auto& page = std::get<RangeAnswer>(answer.body);
    const Records added = decoded(page.records);
    Records all = so_far;
    all.append(added, 0, added.size());
    if (page.next) {
      REQUIRE(page.next > query.after, "{} does not advance", name(subject, "range", query.to));
      RangeQuery rest = query;
      rest.after = page.next;
      check_range(subject, rest, all, passed);
      return;
    }
    require_same(all,
                 truth_.range(subject.group, query.from, query.to, query.sensors, query.revision),
                 name(subject, "range", query.to) + show(query.revision));
    passed();
  });
}

// Its windows are on the grid of any rollups.
void StoreChecker::check_summary(const Subject& subject, Instant by) {
  const Instant to = std::chrono::floor<std::chrono::milliseconds>(by);
  const auto points = static_cast<std::uint32_t>(1 + world_.random().below(5));
  const Duration window = 1ms * static_cast<int>(1 + world_.random().below(300));
  SummaryQuery query{to - points * window, to, points};
  check_summary(subject, query);
  query.revision = subject.last_revision;
  if (query.revision) check_summary(subject, query);
}

// Late records may be refused, as where a file has added rows or a replica has lacked some.
void StoreChecker::check_summary(const Subject& subject, const SummaryQuery& query) {
  const Instant to = query.to;
  const std::optional<Duration> kept = subject.checker->latest().settings.rollup_retention;
  subject.history->query(query, [=, this](const Result<QueryAnswer>& answer) {
    const std::string what = name(subject, "summary", to) + show(query.revision);
    REQUIRE(answer || kept || query.revision || answer.error().code != ErrorCode::expired,
            "P3: {} lacks its rollups", what);
    if (!answer) return;
    Counts given;
    Counts wanted;
    for (const SensorSummary& each : std::get<SummaryAnswer>(answer->body).sensors) {
      for (std::size_t i = 0; i < each.windows.size(); ++i)
        given[{each.sensor, each.windows[i]}] =
            each.bad[i] + each.cells[i * each.layout.size()].count;
    }
    const Records records = truth_.range(subject.group, query.from, to, {}, query.revision);
    for (std::size_t row = 0; row < records.size(); ++row)
      ++wanted[{records.sensor[row], query.window_of(records.stamp[row])}];
    REQUIRE(given == wanted, "P3/P4: {} counts other records:{} for{}", what, list(given),
            list(wanted));
  });
}

void StoreChecker::check_digest(const Subject& subject, Instant at, const Action& passed) {
  ask(subject, DigestQuery{at}, at, [=, this](const QueryAnswer& answer) {
    const auto& sum = std::get<DigestSum>(answer.body);
    const std::size_t count = truth_.range(subject.group, beginning_of_time, at, {}).size();
    REQUIRE(sum.records == count, "P3/P4: {} counts {} records for {}", name(subject, "digest", at),
            sum.records, count);
    const std::size_t recoveries =
        std::ranges::count_if(subject.checker->latest().given_up, [&](const GivenUp& span) {
          return subject.checker->can_lose_records() && span.after < at;
        });
    REQUIRE(digests_.try_emplace({subject.group, recoveries, count}, sum).first->second == sum,
            "P3: {} differs from an earlier one", name(subject, "digest", at));
    passed();
  });
}

}  // namespace freezeframe::sim
