#include "gateway/late/lookup.h"

#include "base/check.h"
#include "gateway/door/repeated_time.h"
#include "wire/frame_keys.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {
namespace {

// The next replica is asked after this long, and ever more slowly, since a search may be long. A
// paced request waits its turn there as well.
constexpr Duration ask_again_after = 4ms;
constexpr Duration ask_paced_again_after = 50ms;
constexpr Duration ask_again_after_max = 400ms;

// Each of `known` lies within one of `asked`. Any other counts for nothing.
KeyRuns without(const KeyRuns& asked, const KeyRuns& known) {
  KeyRuns rest;
  auto next = known.begin();
  for (KeyRun left : asked) {
    for (; left.count > 0 && next != known.end() && next->first <= left.last(); ++next) {
      if (next->first < left.first) continue;
      const std::uint64_t before = next->first.seq - left.first.seq;
      if (before > 0) rest.push_back({left.first, before});
      const std::uint64_t passed = before + std::min(next->count, left.count - before);
      left.first.seq += passed;
      left.count -= passed;
    }
    if (left.count > 0) rest.push_back(left);
  }
  return rest;
}

}  // namespace

void add_keys_of(const Offer& offer, std::vector<Key>& keys) {
  keys.push_back(offer.key);
  if (is_content_key(offer.key))
    std::ranges::copy(spare_keys(offer.key.sensor, offer.time), std::back_inserter(keys));
}

template <class Ask>
Ask& Lookup::start(Ask ask, const Scope& scope) {
  const StreamWriter* writer = group_.stream.writer();
  CHECK(idle() && writer != nullptr && writer->config() != nullptr, "a look-up needs a config");
  round_ = Round{context_.random(), scope, context_.now.steady};
  ask.request = round_->request;
  ask.term = std::max(writer->config()->term, group_.side.term());
  if (group_.stream.opened()) {
    ask.stream = writer->stream();
    ask.count = group_.drafts.count_with_open();
  }
  ask.side_stream = group_.side.id();
  ask.side_count = group_.side.send_all();
  std::tie(ask.since, ask.until, ask.frontier) = std::tie(scope.since, scope.until, scope.frontier);
  return std::get<Ask>(round_->unanswered[group_.id] = std::move(ask));
}

void Lookup::ask(KeyRuns keys, const Scope& scope) {
  const AskKeys& ask = start(AskKeys{.keys = std::move(keys),
                                     .with_fingerprints = bool(context_.setup.options.session_of)},
                             scope);
  round_->runs = round_->unknown = ask.keys;
}

void Lookup::ask(std::vector<Key> keys, const Scope& scope) {
  RARE_PATH("gateway: a key is looked up");
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  const AskVerdicts& here = start(AskVerdicts{.keys = std::move(keys),
                                              .paced = scope.paced,
                                              .revision = scope.revision,
                                              .sides_past = scope.sides_past},
                                  scope);
  for (const Key& key : here.keys) {
    const std::optional<std::uint32_t> index = group_.sensors.find(key.sensor);
    if (!index) continue;
    for (const Stay& stay : group_.sensors.stays(*index)) {
      if (stay.group == group_.id) continue;
      const AskVerdicts blank{.request = here.request,
                              .since = scope.since,
                              .until = scope.until,
                              .paced = scope.paced,
                              .revision = scope.revision,
                              .or_delivered = std::vector<BatchId>(),
                              .sides_past = scope.sides_past};
      auto& ask =
          std::get<AskVerdicts>(round_->unanswered.try_emplace(stay.group, blank).first->second);
      // Either shows that all the sensor's batches there are delivered. But the frontier may be
      // held by an effect that waits for this very key.
      ask.frontier = std::max(ask.frontier, group_.sensors[*index].arrived_after + 1ns);
      if (!stay.last || scope.revision != beginning_of_time) ask.or_delivered.reset();
      if (ask.or_delivered && std::ranges::count(*ask.or_delivered, *stay.last) == 0)
        ask.or_delivered->push_back(*stay.last);
      ask.keys.push_back(key);
    }
  }
}

Uptime Lookup::on_turn() {
  if (idle() || answered()) return never;
  if (context_.now.steady < round_->ask_at) return round_->ask_at;
  if (round_->attempts++ > 0) ++replica_;
  const Duration step = round_->scope.paced ? ask_paced_again_after : ask_again_after;
  round_->ask_at =
      context_.now.steady +
      std::min(step * static_cast<std::int64_t>(round_->attempts), ask_again_after_max);
  for (const auto& [group, ask] : round_->unanswered) {
    const StreamWriter* writer = group == group_.id ? group_.stream.writer() : nullptr;
    const Nodes roster = writer != nullptr ? writer->replicas() : context_.roster_of(group);
    if (roster.empty()) continue;
    const NodeId replica = roster[replica_ % roster.size()];
    if (group == group_.id) round_->replica = replica;
    context_.network.send(peer_of(replica), {group, ask});
  }
  return round_->ask_at;
}

void Lookup::on_message(GroupId from, const KeyMessage& message) {
  if (idle() || !round_->unanswered.contains(from)) return;
  const auto* found = std::get_if<FoundVerdicts>(&message);
  const auto* known = std::get_if<KnownKeys>(&message);
  if (known != nullptr && known->request == round_->request) {
    const auto may_be_judged = [&](const Key& key) {
      return !contains(known->retained.unjudged, key);
    };
    round_->known = known->known;
    round_->unknown = without(round_->runs, round_->known);
    if (known->fingerprints.size() == known->known.size())
      round_->fingerprints = known->fingerprints;
    round_->expired = known->retained.unjudged.empty() ? known->expired
                                                       : keys_where(known->expired, may_be_judged);
    round_->retained = {known->retained};
  } else if (found == nullptr || found->request != round_->request || !take(from, *found)) {
    return;
  }
  round_->unanswered.erase(from);
  // A key is saved only once, so a former group, which may be down, has nothing to add to that.
  std::erase_if(round_->unanswered, [this](auto& each) {
    auto* ask = std::get_if<AskVerdicts>(&each.second);
    if (ask == nullptr || each.first == group_.id) return false;
    return std::ranges::all_of(ask->keys, [this](const Key& key) {
      const std::optional<Judged> first = first_of(key);
      return first && first->verdict == Verdict::saved;
    });
  });
  if (answered()) repeats_.start(0, group_.drafts.seal());
}

bool Lookup::take(GroupId from, const FoundVerdicts& found) {
  Records saved;
  Records rejected;
  if (!decode_records(found.saved.span(), saved) ||
      !decode_records(found.rejected.span(), rejected) || rejected.size() != found.reasons.size()) {
    return false;
  }
  Round& round = *round_;
  for (std::size_t row = 0; row < rejected.size(); ++row) {
    const Instant logged = row < found.logged.size() ? found.logged[row] : beginning_of_time;
    group_.rejections.on_logged(logged);
    const Found entry{found.reasons[row], round.rejected.size() + row, {logged, from}};
    Found& first = round.verdicts.try_emplace(rejected[row].key, entry).first->second;
    if (entry.logged < first.logged) first = entry;
  }
  for (std::size_t row = 0; row < saved.size(); ++row) {
    round.verdicts[saved[row].key] = {Verdict::saved, round.saved.size() + row};
  }
  round.saved.append(saved, 0, saved.size());
  round.rejected.append(rejected, 0, rejected.size());
  for (const Key& key : found.expired) {
    if (!contains(found.retained.unjudged, key)) round.expired_keys.push_back(key);
  }
  std::ranges::sort(round.expired_keys);
  round.expired_keys.erase(std::unique(round.expired_keys.begin(), round.expired_keys.end()),
                           round.expired_keys.end());
  round.expired = runs_of(round.expired_keys);
  if (!found.expired.empty()) round.retained.push_back(found.retained);
  return true;
}

// A record may have been lifted out of a hold, but not past a later key of its session, whichever
// group has that. A device's frame names no cause and follows none with a later time.
Instant Lookup::latest_stamp_of(const Key& key, Instant to) const {
  if (context_.setup.options.session_of) return to;
  Instant latest = end_of_time;
  for (const Retained& each : round_->retained) {
    for (const Retained::Held& held : each.held) {
      const auto later = std::ranges::lower_bound(held.latest, key);
      if (to <= held.span.to && later != held.latest.end() && later->sensor == key.sensor &&
          is_of_one_count(*later, key) && !is_automatic(key)) {
        latest = std::min(latest, held.span.to);
      }
    }
  }
  return latest;
}

bool Lookup::is_retained(const Key& key, Instant from, Instant to) const {
  const auto covers = [&, latest = latest_stamp_of(key, to)](const Retained::Held& held) {
    return held.span.from < from && latest <= held.span.to;
  };
  // A device's frame from the future has left its key to the true one.
  const auto may_be_retried = [&](const EarlyLapse& lapse) {
    return lapse.least <= key && key <= lapse.greatest && lapse.times.from <= to &&
           from <= lapse.times.to && !context_.setup.options.session_of;
  };
  return std::ranges::all_of(round_->retained, [&](const Retained& each) {
    return !contains(each.lapsed, key) && std::ranges::none_of(each.early, may_be_retried) &&
           (from > each.after || std::ranges::any_of(each.held, covers));
  });
}

// The replicas know only that the key is below one that has expired. But a first attempt would have
// been found if the key was made, or the record is timed, within what they keep.
bool Lookup::has_expired(const Offer& offer, Instant base, const Arrival& arrival) const {
  // The late lane's short search leaves out what is held, too. It asks again about such a record.
  const bool is_short = round_->scope.paced && arrival.origin == Origin::overheard;
  if (!contains(round_->expired, offer.key) || is_short) return false;
  const bool timed = !is_untimed(offer.flags);
  if (is_automatic(offer.key)) {
    // Another run's key shows when it was made, unless that run's clock was wrong.
    const std::optional<Duration> age = context_.keys.age_of(offer.key, context_.now.steady);
    const Instant made = age ? context_.clock_at(context_.now.steady - *age)
                             : Instant{Duration{std::min<std::uint64_t>(offer.key.seq, INT64_MAX)}};
    Instant from = made - (timed ? group_.stream.lateness() : 0ns);
    // An earlier attempt may have found the seal further back, and been saved at its own time.
    if (timed && (!age || arrival.origin != Origin::own)) from = std::min(from, base);
    if (made <= context_.clock + context_.dataset->max_skew &&
        is_retained(offer.key, from, end_of_time))
      return false;
  }
  const Duration margin = (offer.flags & flag::corrected) != 0 ? context_.dataset->max_skew : 0ns;
  return !timed || !is_retained(offer.key, base - margin, base + margin) ||
         is_old_key_with_new_time(offer, base, arrival);
}

// It came on time, and yet its count had passed it at an earlier time. That the count has passed it
// by now shows nothing, since the record may have waited.
bool Lookup::is_old_key_with_new_time(const Offer& offer, Instant base,
                                      const Arrival& arrival) const {
  const auto is_before = [&](const Retained& each) { return each.horizon < base; };
  const Sensors& sensors = group_.sensors;
  const std::optional<std::uint32_t> index = sensors.find(offer.key.sensor);
  return !context_.setup.options.session_of && std::ranges::all_of(round_->retained, is_before) &&
         index && sensors.is_ready(*index) && (offer.flags & came_early) == 0 &&
         base >= context_.clock_at(arrival.latest) - group_.stream.lateness() &&
         !sensors.fits(*index, offer.key, group_.drafts.seal());
}

std::optional<Judged> Lookup::first_of(const Key& key) const {
  const auto entry = round_->verdicts.find(key);
  if (entry == round_->verdicts.end()) return std::nullopt;
  const Found& found = entry->second;
  const Records& table = found.verdict == Verdict::saved ? round_->saved : round_->rejected;
  return Judged{table[found.row], found.verdict};
}

std::optional<Judged> Lookup::entry_of(const Offer& offer) const {
  const std::optional<Judged> first = first_of(offer.key);
  if (first || !context_.setup.options.session_of || !is_content_key(offer.key)) return first;
  for (const Key& key : spare_keys(offer.key.sensor, offer.time)) {
    const std::optional<Judged> former = first_of(key);
    if (former && is_retry_of(offer, former->record) &&
        status_of(offer.flags) == status_of(former->record.flags) &&
        (former->verdict == Verdict::future) == ((offer.flags & came_early) != 0)) {
      return former;
    }
  }
  return std::nullopt;
}

bool Lookup::gives_way(Offer& frame, Instant base, const Arrival& arrival) const {
  const std::optional<Judged> first = first_of(frame.key);
  if (!first || !is_another_frame(context_, frame, base, arrival, *first)) return false;
  RARE_PATH("gateway: a frame gives way to another of its time");
  give_way(frame, base, *first);
  return true;
}

// A round has fingerprints only if it asked for them.
std::optional<std::size_t> Lookup::compared_run_of(const Key& key) const {
  if (round_->fingerprints.empty()) return std::nullopt;
  const auto after = std::ranges::upper_bound(round_->known, key, {}, &KeyRun::first);
  if (after == round_->known.begin() || key > after[-1].last()) return std::nullopt;
  return after - round_->known.begin() - 1;
}

void Lookup::compare(const Offer& frame) {
  if (const std::optional<std::size_t> run = compared_run_of(frame.key)) {
    round_->fingerprints[*run] -=
        fingerprint_of(frame.time, frame.flags, frame.values, (frame.flags & came_early) != 0);
  }
}

bool Lookup::may_differ(const Key& key) const {
  const std::optional<std::size_t> run = compared_run_of(key);
  return run && round_->fingerprints[*run] != 0;
}

bool Lookup::may_any_differ() const {
  return std::ranges::any_of(round_->fingerprints, [](std::uint64_t rest) { return rest != 0; });
}

bool Lookup::settle(const Offer& offer, Instant base, std::uint32_t layout,
                    const Arrival& arrival) {
  const Origin origin = arrival.origin;
  CHECK(answered(), "a look-up is used before its answer");
  const std::optional<Judged> first = entry_of(offer);
  if (first && is_owed_a_verdict(origin)) {
    repeats_.include(arrival);
    if (origin == Origin::unacked && is_retry_of(offer, first->record)) {
      repeats_.restore(offer, *first, layout);
    } else {
      repeats_.repeat(offer, *first, layout);
    }
  } else if (first || contains(round_->known, offer.key)) {
    CHECK(!is_owed_a_verdict(origin), "a record is dropped that is owed a verdict");
    ++context_.answered;
  } else if (has_expired(offer, base, arrival)) {
    context_.refuse(offer, Verdict::unknown, "its key is older than the dataset's retention");
  } else {
    return false;
  }
  return true;
}

void Lookup::report() {
  group_.rejections.report(repeats_, group_.id);
  repeats_.start(0, group_.drafts.seal());
}

}  // namespace freezeframe::gateway
