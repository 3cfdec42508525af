#include "history/in_step.h"

#include "base/check.h"
#include "base/columns.h"
#include "wire/counts.h"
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

// How many rows pass before the first sensor comes again.
std::size_t round_length(const TableView& table) {
  const std::size_t width = table.sensors().width;
  const std::uint8_t* ids = table.sensors().distances;
  std::size_t length = 1;
  while (length < table.size() &&
         !std::equal(ids, ids + width, ids + length * width, std::equal_to()))
    ++length;
  return length;
}

const Records& unpacked(const TableView& table, std::size_t first, std::size_t count) {
  thread_local Records round;
  table.get_rows(first, count, round);
  return round;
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

  const Records& round = unpacked(*table, *first, sensors.size());
  if (!same_ids(round.sensor, sensors)) return {};
  RARE_PATH("a picture is one round of a batch");
  return encoded(round);
}

const Records* last_round_of(const BatchRef& batch) {
  // Within one session of a live sensor, a later stamp means a later key. In an archive it may not.
  if (!batch.digest || !batch.recent || batch.seal == beginning_of_time) return nullptr;
  const std::optional<TableView> table = TableView::of(*batch.recent);
  if (!table || table->sessions().width != 0) return nullptr;
  const std::size_t length = round_length(*table);
  if (length == table->size() || !has_rounds_of(*table, length)) return nullptr;
  const std::size_t first = table->size() - length;
  if (table->stamps_of(first, length).first <= table->stamps_of(0, first).second) return nullptr;
  // Session 0 has automatic keys, which come in any order, and may have counted ones too.
  if (table->sessions().base == 0) {
    const auto [least, greatest] = table->seqs_of(0, first);
    const auto [last_least, last_greatest] = table->seqs_of(first, length);
    if (last_greatest >= automatic_seq_min ? least < automatic_seq_min || last_least <= greatest
                                           : greatest >= automatic_seq_min)
      return nullptr;
  }
  return &unpacked(*table, first, length);
}

}  // namespace freezeframe::storage
