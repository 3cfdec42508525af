#include "frontend/pairing_notice.h"

#include <algorithm>
#include <set>

#include "base/fail.h"
#include "client/read_options.h"
#include "frontend/gap_notice.h"
#include "frontend/sources.h"
#include "text/cells.h"

namespace freezeframe {
namespace {

constexpr int reports_sampled = 12;
constexpr Duration sampled_max = std::chrono::seconds(10);

// The hundredth of a period by which `of` lets times be uneven.
constexpr int margins_per_period = 100;

Duration period_of(const Sensor& sensor) {
  return Duration(static_cast<std::int64_t>(std::min(1e9 / sensor.timing.rate, 1e15)));
}

// Those of `view` with a record just before one of `other`. `sources` select them all.
Result<std::set<SensorId>> reporting_just_before(Reader& reader, const Sensor& other,
                                                 std::span<const Instant> instants,
                                                 const CatalogView& view, ReadOptions sources) {
  ReadOptions own = sources;
  own.sensors = {other.id};
  const Picture last = TRY(reader.at(instants.back(), own));
  std::set<SensorId> early;
  if (last.records->empty()) return early;
  const Instant to = last.records->stamp[0];
  Instant from = to - std::min(reports_sampled * period_of(other), sampled_max);
  if (instants.size() > 1) from = std::clamp(instants.front(), from, to);
  std::vector<Instant> reports;
  TRY(reader.range(from, to, own, [&](const Records& page) -> Result<> {
    reports.insert(reports.end(), page.stamp.begin(), page.stamp.end());
    return {};
  }));
  // A faster sensor is always about to report, and its records could be very many.
  sources.sensors = view.sensors;
  std::erase_if(*sources.sensors, [&](SensorId id) {
    const double rate = view.dataset->find(id)->timing.rate;
    return id == other.id || rate <= 0 || rate > other.timing.rate * reports_sampled;
  });
  if (sources.sensors->empty()) return early;
  TRY(reader.range(from, to, sources, [&](const Records& page) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row) {
      const Duration period =
          std::min(period_of(other), period_of(*view.dataset->find(page.sensor[row])));
      const auto next = std::ranges::lower_bound(reports, page.stamp[row]);
      if (next != reports.end() && *next > page.stamp[row] &&
          *next - page.stamp[row] <= period / margins_per_period)
        early.insert(page.sensor[row]);
    }
    return {};
  }));
  return early;
}

}  // namespace

std::string PairingNotice::text() const {
  std::string name;
  append_text(name, other, Notation::table);
  return sentence_naming(
      sensors, fmt::format("reported just before '{}', so `of` is NaN in those records", name));
}

PairingNotice find_pairing_notice(Reader& reader, std::span<const Instant> instants,
                                  const ReadOptions& options,
                                  std::span<const std::string> conditions) {
  reads::Wanted wanted;
  reads::add_expressions(options.derive, wanted);
  reads::add_expressions(conditions, wanted);
  if (wanted.referred.empty()) return {};
  const Result<CatalogView> view = reader.catalog_at(instants.back(), options);
  if (!view) return {};
  const ReadOptions sources = sources_of(reader, instants.back(), options, conditions);
  for (const std::string& name : wanted.referred) {
    const Sensor* other = view->dataset->find(name);
    if (other == nullptr || other->timing.rate <= 0 || !sources.sensors ||
        !std::ranges::binary_search(*sources.sensors, other->id))
      continue;
    const auto early = reporting_just_before(reader, *other, instants, *view, sources);
    if (!early || early->empty()) continue;
    PairingNotice notice{.other = name};
    for (const SensorId id : *early) notice.sensors.push_back(view->dataset->find(id)->name);
    return notice;
  }
  return {};
}

}  // namespace freezeframe
