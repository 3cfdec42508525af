#include "devices/comparison.h"

#include "devices/timing.h"

namespace freezeframe::devices {

Result<Comparison::Finding> Comparison::compare(const Route& route, SensorId sensor,
                                                Writer writer) {
  const std::optional<Instant> began = feed_.visit([&](Feed::State& state) {
    return route.queue.empty() ? std::nullopt
                               : std::optional(state.router.retimed(route.front().arrival));
  });
  if (!began) return Finding::pending;
  const Finding unproven =
      writer == Writer::stranger ? Finding::other_source : Finding::same_source;
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1, CatalogUse::minimal));
  const ReadOptions options{
      .sensors = {{sensor}}, .wait = directory::timing::brief_wait, .counts = true};
  const Duration span =
      timing::compared_span + 2 * c37::StreamConfig{.data_rate = route.pmu.data_rate}.period();
  const Instant stable = TRY(reader_->stable(options));
  const Instant last = std::min(stable, *began + span);
  const Tally found = last >= *began ? TRY(tally(route, *began, last, options)) : Tally();
  if (found.differs) return Finding::other_source;
  if (writer == Writer::silent_partner || (writer == Writer::partner && !found.same.empty()))
    return Finding::same_source;
  // Two lines that are switched off show the same values.
  if (last == *began + span) return found.same.size() > 1 ? Finding::same_source : unproven;
  // Its frames need not wait if the sensor has long been silent.
  const Picture picture = TRY(reader_->at(stable, options));
  const bool silent = !picture.records->empty() && picture.records->stamp[0] < stable - span;
  return silent ? unproven : Finding::pending;
}

Result<Comparison::Tally> Comparison::tally(const Route& route, Instant first, Instant last,
                                            const ReadOptions& options) {
  std::map<SensorTime, Bytes> stored;
  TRY(reader_->range(first, last, options, [&](const Records& page) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row)
      stored[page.time[row]].assign(page.values_of(row).begin(), page.values_of(row).end());
    return {};
  }));
  Tally found;
  feed_.visit([&](Feed::State&) {
    for (ByteSpan rest = route.queued(); !rest.empty(); rest = rest.subspan(route.stride())) {
      const auto record = stored.find(load<SensorTime>(rest.data()));
      if (record == stored.end()) continue;
      const ByteSpan values = rest.subspan(Reading::stored_size, route.values_size);
      if (std::ranges::equal(record->second, values)) {
        found.same.insert(record->second);
      } else {
        found.differs = true;
      }
    }
  });
  return found;
}

}  // namespace freezeframe::devices
