#include "query/late_changes.h"

#include "history/late/late_log.h"
#include "history/reading/page.h"

namespace freezeframe::storage {
namespace {

// For a share of the sensors.
class SteadyScan {
 public:
  SteadyScan(const RangeQuery& query, const Selection& sensors) : query_(query), sensors_(sensors) {
    for (const SensorId sensor : *sensors) {
      const std::vector<Threshold>& thresholds = run_for(query.channels, sensor).thresholds;
      tracks_.push_back({ThresholdStates(thresholds), ThresholdStates(thresholds)});
    }
  }

  Result<SteadySensors> run(const Sources& sources, Tree& tree, const Records& saved) {
    // Another group may have records between any two of these.
    for (const MovedSensor& move : sources.moves) {
      if (Track* track = track_of(move.sensor)) track->steady = false;
    }
    for (std::size_t row = 0; row < saved.size(); ++row) {
      if (Track* track = track_of(saved.sensor[row])) track->judge(saved, row);
    }
    BatchReader reader;
    TRY(LateLog(sources, tree, reader)
            .scan({start_of(query_), query_.to, sensors_, query_.revision},
                  [this](const LateEntries& entries, std::span<const std::uint32_t> rows) {
                    take_late(entries.records, rows);
                    return Result<>();
                  }));
    SteadySensors found;
    for (std::size_t i = 0; i < tracks_.size(); ++i) {
      if (!tracks_[i].steady) found.others->push_back((*sensors_)[i]);
    }
    for (std::size_t row = 0; row < first_late_.size(); ++row) {
      if (track_of(first_late_.sensor[row])->steady) found.first_late.push_back(first_late_[row]);
    }
    return found;
  }

 private:
  struct Track {
    ThresholdStates of_all;
    ThresholdStates of_late;  // Since they were last out of order.
    RangePosition last = position_through(beginning_of_time);
    bool steady = true;

    void judge(const Records& records, std::size_t row) {
      of_all.take(records, row, [this](std::size_t, std::optional<bool> before, double) {
        steady = steady && !before;
      });
    }
  };

  Track* track_of(SensorId sensor) {
    const std::size_t place = place_of(*sensors_, sensor, 0);
    return place < tracks_.size() && (*sensors_)[place] == sensor ? &tracks_[place] : nullptr;
  }

  void take_late(const Records& records, std::span<const std::uint32_t> rows) {
    for (const std::uint32_t row : rows) {
      Track& track = *track_of(records.sensor[row]);
      const RangePosition position = position_of(records, row);
      if (!track.steady || position <= query_.after) continue;
      track.judge(records, row);
      if (position < std::exchange(track.last, position)) track.of_late.forget();
      if (track.of_late.all_known()) continue;
      bool tells = false;
      track.of_late.take(records, row, [&](auto...) { tells = true; });
      if (tells) first_late_.push_back(records[row]);
    }
  }

  const RangeQuery& query_;
  const Selection& sensors_;
  std::vector<Track> tracks_;  // One for each of those.
  Records first_late_;
};

}  // namespace

Result<SteadySensors> find_steady(Sources& sources, const RangeQuery& query, const Records& saved) {
  const std::vector<SteadySensors> shares = TRY(in_sensor_shares<SteadySensors>(
      sources, *query.sensors, [&](const Selection& sensors, Tree& tree) {
        return SteadyScan(query, sensors).run(sources, tree, saved);
      }));
  SteadySensors all;
  for (const SteadySensors& share : shares) {
    std::ranges::copy(*share.others, std::back_inserter(*all.others));
    all.first_late.append(share.first_late, 0, share.first_late.size());
  }
  std::ranges::sort(*all.others);
  return all;
}

}  // namespace freezeframe::storage
