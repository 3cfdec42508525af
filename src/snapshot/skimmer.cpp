#include "snapshot/skimmer.h"

#include "base/vectorised.h"
#include "log/entry.h"
#include "snapshot/digest.h"
#include "wire/table_view.h"

namespace freezeframe::storage {
namespace {

// 10 kB, which stays in the first level of cache.
constexpr std::size_t chunk_rows = 128;

// Sensors with ids further apart are not tracked.
constexpr std::size_t sensor_span_max = 1 << 16;

VECTORISED TimeSpan span_of(const std::vector<Instant>& stamps) {
  auto least = Duration::max().count();
  auto greatest = Duration::min().count();
  for (const Instant stamp : stamps) {
    least = std::min(least, stamp.time_since_epoch().count());
    greatest = std::max(greatest, stamp.time_since_epoch().count());
  }
  return {Instant{Duration{least}}, Instant{Duration{greatest}}};
}

VECTORISED void mark(const std::vector<SensorId>& sensors, std::uint32_t least,
                     std::vector<std::uint8_t>& has) {
  std::uint32_t greatest = 0;
  for (const SensorId sensor : sensors) greatest = std::max(greatest, raw(sensor) - least);
  if (greatest >= has.size()) has.resize(greatest + 1);
  std::uint8_t* __restrict marks = has.data();
  for (const SensorId sensor : sensors) marks[raw(sensor) - least] = 1;
}

}  // namespace

bool Skimmer::Coverage::includes(const Coverage& other) const {
  if (other.has.empty() || other.session != session || other.least_sensor < least_sensor)
    return false;
  const std::size_t shift = other.least_sensor - least_sensor;
  if (shift + other.has.size() > has.size()) return false;
  std::uint8_t lacking = 0;
  for (std::size_t i = 0; i < other.has.size(); ++i) lacking |= other.has[i] & ~has[shift + i];
  return lacking == 0;
}

std::optional<Skimmer::Skim> Skimmer::skim(const Batch& batch) {
  const std::optional<TableView> table = TableView::of(batch);
  if (!table) return {};

  // Within one session of a live sensor, a later stamp means a later key. In an archive it may not.
  const bool tracked = batch.seal != beginning_of_time && table->sessions().width == 0 &&
                       std::size_t{1} << 8 * table->sensors().width <= sensor_span_max;
  next_.number = batch.number;
  next_.greatest = batch.greatest;
  next_.session = table->sessions().base;
  next_.least_sensor = static_cast<std::uint32_t>(table->sensors().base);
  next_.has.clear();

  Skim skim{static_cast<std::uint32_t>(table->size())};
  TimeSpan stamps;
  for (std::size_t first = 0; first < table->size(); first += chunk_rows) {
    table->get_rows(first, std::min(chunk_rows, table->size() - first), rows_);
    stamps.cover(span_of(rows_.stamp));
    skim.digest += digest_of(rows_, Instant::min(), Instant::max());
    if (tracked) mark(rows_.sensor, next_.least_sensor, next_.has);
  }
  if (stamps != TimeSpan{batch.least, batch.greatest}) return {};

  Coverage& last = last_[batch.stream];
  if (batch.least > last.greatest && next_.includes(last)) skim.supersedes = last.number;
  std::swap(last, next_);
  return skim;
}

}  // namespace freezeframe::storage
