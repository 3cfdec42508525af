#include "devices/bus/past_changes.h"

#include "base/fail.h"
#include "devices/timing.h"

namespace freezeframe::devices {

void PastChanges::step() {
  if (checking_.valid()) {
    if (checking_.wait_for(0s) == std::future_status::ready) conclude(checking_.get());
    return;
  }
  if (steady_now() < step_at_) return;
  step_at_ = steady_now() + timing::look_after_taps_every;
  if (std::vector<Change> changes = unchecked(); !changes.empty())
    checking_ = std::async(std::launch::async, &PastChanges::check, this, std::move(changes));
}

std::vector<PastChanges::Change> PastChanges::unchecked() {
  return feed_.visit([](Feed::State& state) {
    std::vector<Change> changes;
    for (HeardStream* stream : state.bus.streams()) {
      auto& hearsay = stream->hearsay;
      if (!hearsay || stream->routes().empty()) continue;
      const RoutePtr& route = stream->routes().front();
      if (route->pmu.spec.channels != hearsay->route->pmu.spec.channels) {
        hearsay.reset();
      } else if (route->state == Route::State::admitted) {
        hearsay->route = route;
        changes.push_back({stream->number, route->sensor,
                           state.router.retimed(hearsay->reading.arrival), *hearsay});
      }
    }
    return changes;
  });
}

std::vector<PastChanges::Change> PastChanges::check(std::vector<Change> changes) {
  for (Change& change : changes) {
    const Result<bool> found = is_news(change);
    if (!found) break;
    change.is_news = *found;
  }
  return changes;
}

// A record of silence shows only that the state was not known by its time.
Result<bool> PastChanges::is_news(const Change& change) {
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1));
  const ReadOptions options{
      .sensors = {{change.sensor}}, .wait = directory::timing::brief_wait, .counts = true};
  const Result<Picture> before =
      reader_->at(change.heard - timing::own_observation_within, options);
  if (!before && before.error().code == ErrorCode::expired) return false;
  if (!before) return fail(before.error());
  const Records& last = *before->records;
  if (last.empty()) return true;
  if (std::ranges::equal(last.values_of(0), change.hearsay.values)) return false;
  return last.time[0] < change.hearsay.reading.time ||
         (last.flags[0] & iec61850::status::silent) != 0;
}

void PastChanges::conclude(const std::vector<Change>& changes) {
  feed_.visit([&](Feed::State& state) {
    state.router.begin(nullptr, {});
    for (HeardStream* stream : state.bus.streams()) {
      const auto change = std::ranges::find(changes, stream->number, &Change::stream);
      if (change == changes.end() || !change->is_news || !change->hearsay.route->current) continue;
      stream->hearsay.reset();
      const auto& [route, reading, values] = change->hearsay;
      if (std::uint8_t* to = change->is_news == true ? state.router.add(*route, reading) : nullptr)
        std::ranges::copy(values, to);
    }
  });
}

}  // namespace freezeframe::devices
