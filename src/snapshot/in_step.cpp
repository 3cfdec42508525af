#include "snapshot/in_step.h"

#include "base/check.h"
#include "base/columns.h"
#include "wire/records_encoding.h"
#include "wire/table_view.h"

namespace freezeframe::storage {
namespace {

// The batch that has a later record of each sensor in all the others, if there is one.
const BatchRef* superseding(const std::vector<BatchRef>& batches, Instant at) {
  const auto newest = std::ranges::max_element(batches, {}, &BatchRef::number);
  if (newest == batches.end()) return nullptr;
  const bool supersedes = std::ranges::all_of(batches, [&](const BatchRef& batch) {
    return &batch == &*newest || batch.superseded_at <= at ||
           (batch.stream == newest->stream && batch.superseded_by == newest->number &&
            batch.number + 1 == newest->number);
  });
  return supersedes ? &*newest : nullptr;
}

bool has_rounds_of(const TableView& table, std::size_t sensors) {
  if (sensors == 0 || table.size() % sensors != 0) return false;
  const ByteSpan ids(table.sensors().distances, table.size() * table.sensors().width);
  const std::size_t round = sensors * table.sensors().width;
  return std::ranges::equal(ids.subspan(round), ids.first(ids.size() - round));
}

// The first row of the round that is stamped wholly in (after, at], and after all the other rounds
// that are not wholly past `at`.
std::optional<std::size_t> last_round(const TableView& table, std::size_t sensors, Instant after,
                                      Instant at) {
  std::optional<std::size_t> last;
  for (std::size_t first = 0; first < table.size(); first += sensors) {
    const auto [least, greatest] = table.stamps_of(first, sensors);
    if (least > at) continue;
    if (greatest > at) return {};
    last = least > after ? std::optional(first) : std::nullopt;
    after = std::max(after, greatest);
  }
  return last;
}

}  // namespace

std::optional<Bytes> picture_in_step(const Sources& sources, Instant at) {
  // Either checkpoint names every sensor that has a record before the batches.
  const CheckpointRef& census = sources.after ? *sources.after : sources.before;
  const BatchRef* batch = superseding(sources.batches, at);
  if (!census.loaded || !sources.tables.empty() || batch == nullptr || !batch->recent) return {};
  const std::vector<SensorId>& sensors = census.loaded->latest.rows().sensor;

  const std::optional<TableView> table = TableView::of(*batch->recent);
  if (!table || !has_rounds_of(*table, sensors.size())) return {};
  const auto first = last_round(*table, sensors.size(), sources.before.at, at);
  if (!first) return {};

  thread_local Records round;
  table->get_rows(*first, sensors.size(), round);
  if (!same_ids(round.sensor, sensors)) return {};
  RARE_PATH("a picture is one round of a batch");
  return encoded(round);
}

}  // namespace freezeframe::storage
