#include "group/silence.h"

#include "base/check.h"
#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

// Two replicas that are cut off from everyone else are a working majority, and to them every writer
// is silent. So a silence counts only this soon after a sign that they are not. A writer sends at
// least three times in its grace, and so still has its turn when they are reached again.
Duration touch_lasts(Duration grace) { return grace / 5; }

// Each term has the writer go through a config that lists all its sensors. Closing its stream for
// that pause would have it claim them all again, which is more work still.
Duration allowance_for(const Stream& stream) {
  constexpr std::ptrdiff_t unnoticed_claims = 50'000;
  return std::max<std::ptrdiff_t>(std::ssize(stream.claims) - unnoticed_claims, 0) * 1us;
}

}  // namespace

void Silence::count(bool reachable, Duration out_of_touch_for, Duration alone_for, Instant clock) {
  witness_needed_in_ = timing::heartbeat;
  const Duration elapsed = state_.running - std::exchange(counted_to_, state_.running);
  const Duration was_out_of_touch_for = std::exchange(out_of_touch_for_, out_of_touch_for);
  if (!state_.current) return;
  const bool working = reachable && state_.working() && state_.rows.in_force(state_.current->term);
  // An idle replica has few turns, and was working up to this one.
  if (std::exchange(was_working_, working) || working) worked_at_ = state_.running;
  // V6. Between sites an ordinary term, or an eviction, takes a few round trips.
  const Duration outage = timing::outage + 6 * state_.round_trip;
  const bool is_out = state_.running - worked_at_ > outage;

  erase_where(streams_, [&](const auto& entry) {
    const Stream* stream = state_.current->find(entry.first);
    if (stream == nullptr || stream->closed) return true;
    // An outage starts each grace again. But a slow term does not excuse a writer that had missed
    // its turns before, or the very term that is to close its stream would keep it open.
    return is_out && !(reachable && entry.second.spell.in_touch > stream->grace * 2 / 3);
  });
  extensions_.forget_closed();
  for (const Stream& stream : state_.current->streams) {
    if (stream.closed) continue;
    const auto [batches, seal] = state_.store.appended(stream.id);
    Entry& entry = streams_.try_emplace(stream.id, Entry{UINT64_MAX}).first->second;
    const Duration in_touch =
        std::clamp<Duration>(touch_lasts(stream.grace) - was_out_of_touch_for, 0ns, elapsed);
    const std::uint64_t shown = most_shown(stream.id);
    const Instant due = clock - state_.current->settings.lateness;
    const Duration seal_age = due - std::max({seal, stream.floor, due - 1h});
    extensions_.count(stream, {batches, seal}, seal_age);
    if (const std::optional<Duration> ended = std::exchange(entry.ended, {}); ended && working)
      pauses_.note(stream, *ended + in_touch);
    if (batches != entry.batches) {
      const bool fetched = entry.spell.length > 0ns;  // It says nothing of the writer's hearing.
      entry = {.batches = batches,
               .shown = shown,
               .rest = entry.rest,
               .delay = entry.delay,
               .is_leaving = entry.is_leaving,
               .deaf_for = fetched ? std::nullopt : entry.deaf_for,
               .question_age = entry.question_age};
    } else if (shown > std::max(entry.shown, batches)) {
      entry.shown = shown;  // The writer has reached a peer, if not this replica.
      entry.spell = {};
    } else if (state_.rows.delivered(stream.id) < batches &&
               (entry.undelivered_for += elapsed) > outage) {
      // The group is behind, not the writer, whose buffer may be full because of it.
      entry.spell = {};
    } else if (working) {
      if (in_touch < elapsed) RARE_PATH("silence: the group may be cut off");
      entry.spell = {entry.spell.length + elapsed, entry.spell.in_touch + in_touch};
    }
    entry.for_claims = allowance_for(stream);
    if (entry.deaf_for && working) {
      // To a replica that is cut off from its peers, and cannot send, every writer is deaf.
      if (alone_for <= touch_lasts(stream.grace)) *entry.deaf_for += in_touch;
      witness_needed_in_ = std::min(witness_needed_in_, touch_lasts(stream.grace) / 2 - alone_for);
      entry.seal_age = seal_age;
    }
    if (working && stream.writer_holds_frontier() && closes_if_silent(stream, *state_.current)) {
      witness_needed_in_ =
          std::min({witness_needed_in_, touch_lasts(stream.grace) / 2 - out_of_touch_for,
                    stream.grace / 2 - entry.spell.length});
    }
  }
}

std::uint64_t Silence::most_shown(StreamId stream) const {
  std::uint64_t most = 0;
  for (const NodeId node : state_.current->roster) {
    const Row* row = node != state_.self ? state_.rows.latest_row(node) : nullptr;
    if (row != nullptr) most = std::max(most, row->held(stream));
  }
  return most;
}

void Silence::on_batch(StreamId stream, Sign sign) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  Entry& entry = found->second;
  entry.stuck_by_own_fault |= sign == Sign::unfit;
  if (entry.stuck_by_own_fault) return;
  const Duration silent_for = std::exchange(entry.spell, {}).in_touch;
  if (sign == Sign::alive) {
    if (!std::exchange(entry.is_leaving, false) && !entry.ended)
      entry.ended = silent_for - entry.rest;
    entry.heard_at = state_.running;
    extensions_.on_batch(stream);
    entry.deaf_for.reset();
    entry.question_age = {};
  } else if (!entry.deaf_for) {
    // It took a while to say so.
    const Stream* open = state_.current->find(stream);
    const Duration grace = open != nullptr ? open->grace : 0ns;
    entry.deaf_for = std::max(silent_for, std::min(deaf_after, grace / 3));
  }
}

void Silence::on_leaving(StreamId stream) {
  if (const auto found = streams_.find(stream); found != streams_.end())
    found->second.is_leaving = true;
}

Duration Silence::usual_pause_of(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || found->second.is_leaving) return {};
  const Stream* open = state_.current->find(stream);
  return open != nullptr ? pauses_.usual_for(open->slot) : 0ns;
}

std::vector<StreamId> Silence::overdue() const {
  std::vector<StreamId> streams;
  for (const auto& [stream, entry] : streams_) {
    if (entry.spell.length > entry.rest + deaf_after / 2) streams.push_back(stream);
  }
  return streams;
}

bool Silence::on_bytes(StreamId stream, Duration ago) {
  Entry& entry = streams_.find(stream)->second;
  if (entry.stuck_by_own_fault || ago >= entry.spell.length) return false;
  entry.spell = {ago, std::min(entry.spell.in_touch, ago)};
  if (!entry.deaf_for) entry.heard_at = state_.running - ago;
  return true;
}

void Silence::on_rest(StreamId stream, Duration rest) {
  if (const auto found = streams_.find(stream); found != streams_.end())
    found->second.rest = std::clamp<Duration>(rest, 0ns, timing::rest_max);
}

void Silence::on_delay(StreamId stream, Duration delay) {
  if (const auto found = streams_.find(stream); found != streams_.end())
    found->second.delay = delay;
}

Duration Silence::delay_of(StreamId stream) const {
  const auto found = streams_.find(stream);
  return found != streams_.end() ? found->second.delay : 0ns;
}

// The batch is due once the lateness has run out, and is then as overdue as after a usual period.
void Silence::on_awaited(Instant at, Instant clock) {
  if (!state_.current || at > clock + timing::rest_max) return;
  const Duration due_in = std::max(at, clock - 1h) + state_.current->settings.lateness - clock;
  for (auto& [stream, entry] : streams_) {
    if (entry.rest == 0ns || state_.store.appended(stream).seal >= at) continue;
    const Duration due_after = entry.spell.length + std::max(due_in, 0ns);
    entry.rest = std::clamp<Duration>(due_after - timing::usual_period, 0ns, entry.rest);
  }
}

void Silence::on_question(StreamId stream, Duration age) {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || !found->second.deaf_for) return;
  found->second.question_age = std::max(found->second.question_age, age);
}

void Silence::tell(Hello& hello) const {
  extensions_.tell(hello);
  for (const auto& [stream, entry] : streams_) {
    if (!entry.heard_at || state_.running > *entry.heard_at + 2 * timing::heartbeat) continue;
    hello.heard.push_back(stream);
    hello.heard_ago.push_back(state_.running - *entry.heard_at);
  }
}

void Silence::on_hello(const Hello& hello) {
  extensions_.on_hello(hello);
  for (std::size_t nth = 0; nth < hello.heard.size(); ++nth) {
    const auto found = streams_.find(hello.heard[nth]);
    if (found == streams_.end() || found->second.stuck_by_own_fault) continue;
    const Duration ago = nth < hello.heard_ago.size() ? hello.heard_ago[nth] : timing::heartbeat;
    Entry& entry = found->second;
    entry.spell = {std::min(entry.spell.length, ago), std::min(entry.spell.in_touch, ago)};
    if (entry.deaf_for) entry.deaf_for = std::min(*entry.deaf_for, ago);
  }
}

Duration Silence::of(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return {};
  const Entry& entry = found->second;
  const Duration in_the_way = std::max(entry.seal_age, entry.question_age);
  const Duration silence =
      std::max({entry.spell.in_touch - entry.rest,
                std::min(entry.deaf_for.value_or(0ns), in_the_way), entry.for_claims}) -
      entry.for_claims;
  const Duration extension = extensions_.of(stream);
  const Stream* open = extension > 0ns ? state_.current->find(stream) : nullptr;
  if (open == nullptr) return silence;
  // The count rests short of the grace, but past the wait of a sound standby.
  return std::max(std::min(silence, open->grace * 7 / 8), silence - extension);
}

Duration Silence::rest_left(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end() || found->second.deaf_for) return {};
  return std::max(found->second.rest - found->second.spell.in_touch, 0ns);
}

Duration Silence::unheard_for(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return {};
  return std::max(of(stream),
                  found->second.spell.length - found->second.rest - found->second.for_claims);
}

}  // namespace freezeframe::protocol
