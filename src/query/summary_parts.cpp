#include "query/summary_parts.h"

#include <map>

#include "base/codec.h"

namespace freezeframe::storage {
namespace {

template <class Share>
std::optional<SensorId> least_next(const std::vector<Share>& shares) {
  std::optional<SensorId> least;
  for (const Share& share : shares) {
    if (share.next) least = std::min(*share.next, least.value_or(*share.next));
  }
  return least;
}

}  // namespace

tl::unexpected<Error> changes_channels(SensorId sensor) {
  return fail(ErrorCode::usage, "sensor {} changes its channels in this span", raw(sensor));
}

Result<> append_windows(SensorSummary& summary, SensorSummary& later) {
  if (summary.layout != later.layout) return changes_channels(later.sensor);
  const auto append = [](auto& to, auto& more) {
    to.insert(to.end(), std::move_iterator(more.begin()), std::move_iterator(more.end()));
  };
  append(summary.windows, later.windows);
  append(summary.bad, later.bad);
  append(summary.cells, later.cells);
  append(summary.integers, later.integers);
  append(summary.spared, later.spared);
  summary.lacks_partly_bad |= later.lacks_partly_bad;
  return {};
}

EncodedShare::EncodedShare(const SummaryAnswer& share) : next(share.next) {
  constexpr std::size_t usual_cell_size = 64;
  std::size_t cells = 0;
  for (const SensorSummary& summary : share.sensors) cells += summary.cells.size();
  bytes.reserve(cells * usual_cell_size);
  for (const SensorSummary& summary : share.sensors) {
    codec::Writer(bytes).put(summary);
    parts.push_back({summary.sensor, bytes.size()});
  }
}

Result<SummaryAnswer> joined(std::vector<SummaryAnswer> shares) {
  SummaryAnswer whole{.next = least_next(shares)};
  std::map<SensorId, SensorSummary> sensors;
  for (SummaryAnswer& share : shares) {
    for (SensorSummary& part : share.sensors) {
      if (whole.next && part.sensor > *whole.next) break;
      const auto known = sensors.try_emplace(part.sensor, SensorSummary{part.sensor, part.layout});
      TRY(append_windows(known.first->second, part));
    }
  }
  for (auto& [sensor, summary] : sensors) whole.sensors.push_back(std::move(summary));
  return whole;
}

SummaryAnswer joined(const std::vector<EncodedShare>& shares) {
  const std::optional<SensorId> next = least_next(shares);
  std::multimap<SensorId, ByteSpan> parts;
  std::size_t size = 0;
  for (const EncodedShare& share : shares) {
    for (std::size_t first = 0; const auto& [sensor, end] : share.parts) {
      if (next && sensor > *next) break;
      parts.emplace(sensor, ByteSpan(share.bytes).first(end).subspan(std::exchange(first, end)));
    }
    size += share.bytes.size();
  }
  Bytes bytes;
  bytes.reserve(size);
  for (const auto& [sensor, part] : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  return {.next = next, .parts = SharedBytes(std::move(bytes))};
}

}  // namespace freezeframe::storage
