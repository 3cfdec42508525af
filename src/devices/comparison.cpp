#include "devices/comparison.h"

#include "devices/timing.h"

namespace freezeframe::devices {

Result<Comparison::Finding> Comparison::compare(const Route& route, SensorId sensor) {
  const std::optional<Instant> began = feed_.visit([&](Feed::State&) {
    return route.queue.empty() ? std::nullopt : std::optional(route.front().arrival);
  });
  if (!began) return Finding::pending;
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1));
  const ReadOptions options{.sensors = {{sensor}}, .wait = directory::timing::brief_wait};
  const Duration span =
      timing::compared_span + 2 * c37::StreamConfig{.data_rate = route.pmu.data_rate}.period();
  const Instant stable = TRY(reader_->stable(options));
  if (stable < *began + span) {
    // After most moves the sensor has long been silent, and then its frames need not wait.
    const Picture picture = TRY(reader_->at(stable, options));
    const bool silent = !picture.records->empty() && picture.records->stamp[0] < stable - span;
    return silent ? Finding::same_source : Finding::pending;
  }

  std::map<SensorTime, Bytes> stored;
  TRY(reader_->range(*began, *began + span, options, [&](const Records& page) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row)
      stored[page.time[row]].assign(page.values_of(row).begin(), page.values_of(row).end());
    return {};
  }));
  std::size_t same = 0;
  std::size_t different = 0;
  feed_.visit([&](Feed::State&) {
    for (ByteSpan rest = route.queued(); !rest.empty(); rest = rest.subspan(route.stride())) {
      const auto record = stored.find(load<SensorTime>(rest.data()));
      if (record == stored.end()) continue;
      const ByteSpan values = rest.subspan(Reading::stored_size, route.values_size);
      ++(std::ranges::equal(record->second, values) ? same : different);
    }
  });
  return stored.empty() || (same > 0 && different == 0) ? Finding::same_source
                                                        : Finding::other_source;
}

}  // namespace freezeframe::devices
