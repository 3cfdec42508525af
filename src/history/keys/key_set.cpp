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

std::span<const KeyRun> KeySet::runs_of(SensorId sensor, std::size_t& hint) const {
  if (sensors_.empty() || sensor < sensors_.front() || sensor > sensors_.back()) return {};
  const std::size_t place = freezeframe::place_of(sensors_, sensor, hint);
  hint = place + (sensors_[place] == sensor ? 1 : 0);
  return std::span(runs_).subspan(first_runs_[place], first_runs_[hint] - first_runs_[place]);
}

std::optional<std::size_t> KeySet::place_of(const Key& key) const {
  std::size_t hint = 0;
  const std::span<const KeyRun> own = runs_of(key.sensor, hint);
  const auto run = std::ranges::lower_bound(own, key, {}, &KeyRun::last);
  if (run == own.end() || key < run->first) return {};
  return places_[&*run - runs_.data()] + (key.seq - run->first.seq);
}

bool KeySet::meets(const Key& least, const Key& greatest) const {
  const auto past = std::ranges::upper_bound(runs_, greatest, {}, &KeyRun::first);
  return past != runs_.begin() && std::prev(past)->last() >= least;
}

}  // namespace freezeframe::storage
