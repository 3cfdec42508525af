#include "devices/bus/past_changes.h"

#include <thread>

#include "base/fail.h"
#include "devices/timing.h"
#include "reader/choice.h"
#include "runtime/threads.h"
#include "text/time_text.h"

namespace freezeframe::devices {
namespace {

// `Duration::max()` if no silence of the relay would have been recorded.
std::optional<Duration> lifetime_of(const Route& route, const Bus& bus) {
  for (const HeardStream* heard : bus.streams()) {
    if (heard->routes().empty() || heard->routes().front().get() != &route) continue;
    const Duration longest =
        static_cast<const iec61850::GooseStream&>(heard->stream).longest_lifetime();
    if (longest == 0s) return Duration::max();
    const bool has_settled =
        longest >= usual_lifetime_max ||
        bus.now().at >= route.hearsay.value().reading.arrival + usual_lifetime_max;
    return has_settled ? std::optional(longest) : std::nullopt;
  }
  return Duration::max();
}

}  // namespace

void PastChanges::step() {
  if (checking_.valid()) {
    if (checking_.wait_for(0s) == std::future_status::ready) conclude(checking_.get());
    return;
  }
  if (steady_now() < step_at_) return;
  step_at_ = steady_now() + timing::look_after_taps_every;
  if (std::vector<Change> changes = unchecked(); !changes.empty())
    checking_ = in_background(&PastChanges::check, this, std::move(changes));
}

void PastChanges::finish_by(Uptime deadline) {
  while (!unchecked().empty() && steady_now() < deadline) {
    step();
    std::this_thread::sleep_for(timing::listen_every);
  }
}

std::vector<PastChanges::Change> PastChanges::unchecked() {
  // A clock of another boot may have shown any time.
  return feed_.visit([now = feed_.now()](Feed::State& state) {
    std::vector<Change> changes;
    for (const RoutePtr& route : state.router.routes()) {
      if (!route->hearsay || route->state != Route::State::admitted) continue;
      changes.push_back({route, route->sensor,
                         std::min(state.router.retimed(route->hearsay->reading.arrival), now),
                         *route->hearsay, lifetime_of(*route, state.bus)});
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
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1, CatalogUse::minimal));
  const ReadOptions options{
      .sensors = {{change.sensor}}, .wait = directory::timing::brief_wait, .counts = true};
  const Result<Picture> before =
      reader_->at(change.heard - timing::own_observation_within, options);
  if (!before && before.error().code == ErrorCode::expired) return false;
  // Nothing can be read of that time, so no view would have the change twice.
  if (!before && before.error().code == ErrorCode::lost) return true;
  if (!before) return fail(before.error());
  const Records& last = *before->records;
  if (last.empty()) return true;
  if (std::ranges::equal(last.values_of(0), change.hearsay.values)) return false;
  if ((last.flags[0] & iec61850::status::silent) != 0) return true;
  if (last.time[0] >= change.hearsay.reading.time) return false;
  return !TRY(was_former_state_heard_since(change, options));
}

// It was, if a gateway went on listening for longer than the relay's lifetime, and recorded no
// silence. Then the relay's clock is slow.
Result<bool> PastChanges::was_former_state_heard_since(const Change& change,
                                                       const ReadOptions& options) {
  const Instant changed = as_instant(change.hearsay.reading.time);
  const Instant heard = change.heard - timing::own_observation_within;
  if (change.lifetime == Duration::max() || changed >= heard) return false;
  const Result<Gaps> found = reader_->gaps(changed, heard, options);
  if (reads::is_gone(found) || (found && found->in_doubt)) return false;
  if (!found) return fail(found.error());
  const Duration listened = (found->gaps.empty() ? heard : found->gaps.front().from) - changed;
  if (listened <= timing::own_observation_within) return false;
  if (!change.lifetime) return fail(ErrorCode::unstable, "the relay's lifetime is not known yet");
  // With no gap it was this run that listened, and that waits longer for a first frame.
  return listened > *change.lifetime + (found->gaps.empty() ? usual_lifetime_max : 0s);
}

void PastChanges::conclude(const std::vector<Change>& changes) {
  feed_.visit([&](Feed::State& state) {
    state.router.begin(nullptr, {});
    for (const Change& change : changes) {
      Route& route = *change.route;
      if (!change.is_news || !std::exchange(route.hearsay, {})) continue;
      if (!route.current) state.router.note_news();
      const Hearsay& past = change.hearsay;
      if (std::uint8_t* to = *change.is_news ? state.router.keep(route, past.reading) : nullptr)
        std::ranges::copy(past.values, to);
    }
  });
}

}  // namespace freezeframe::devices
