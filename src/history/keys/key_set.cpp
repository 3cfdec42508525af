#include "history/keys/key_set.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "history/reading/latest.h"

namespace freezeframe::storage {

KeySet::KeySet(KeyRuns runs) : runs_(std::move(runs)) {
  for (std::size_t i = 0; i < runs_.size(); ++i) {
    places_.push_back(places_.back() + runs_[i].count);
    if (!sensors_.empty() && sensors_.back() == runs_[i].first.sensor) continue;
    sensors_.push_back(runs_[i].first.sensor);
    first_runs_.push_back(i);
  }
  first_runs_.push_back(runs_.size());
}

// A sensor's keys mostly come in order, so there are far fewer runs to sort than keys.
KeySet KeySet::of(const Records& records) {
  KeyRuns found;
  boost::unordered_flat_map<SensorId, std::size_t> latest_run;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const Key key{records.sensor[row], records.session[row], records.seq[row]};
    const auto [latest, is_new] = latest_run.try_emplace(key.sensor, found.size());
    if (!is_new && found[latest->second].is_followed_by(key)) {
      ++found[latest->second].count;
    } else {
      latest->second = found.size();
      found.push_back({key});
    }
  }
  std::ranges::sort(found, {}, &KeyRun::first);
  KeyRuns runs;
  for (const KeyRun& run : found) {
    if (runs.empty() || run.first > runs.back().last()) {
      runs.push_back(run);
    } else if (run.last() > runs.back().last()) {
      runs.back().count = run.last().seq - runs.back().first.seq + 1;
    }
  }
  return KeySet(std::move(runs));
}

std::optional<std::size_t> KeySet::place_of(const Key& key) const {
  if (sensors_.empty() || key.sensor < sensors_.front() || key.sensor > sensors_.back()) return {};
  const std::size_t sensor = freezeframe::place_of(sensors_, key.sensor, 0);
  if (sensors_[sensor] != key.sensor) return {};
  const auto own =
      std::span(runs_).subspan(first_runs_[sensor], first_runs_[sensor + 1] - first_runs_[sensor]);
  const auto past = std::ranges::upper_bound(own, key, {}, &KeyRun::first);
  if (past == own.begin() || key > std::prev(past)->last()) return {};
  const std::size_t run = first_runs_[sensor] + (past - own.begin()) - 1;
  return places_[run] + (key.seq - runs_[run].first.seq);
}

bool KeySet::meets(const Key& least, const Key& greatest) const {
  const auto past = std::ranges::upper_bound(runs_, greatest, {}, &KeyRun::first);
  return past != runs_.begin() && std::prev(past)->last() >= least;
}

}  // namespace freezeframe::storage
