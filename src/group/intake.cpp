#include "group/intake.h"

#include "base/check.h"
#include "base/fail.h"
#include "group/claim_check.h"
#include "group/timing.h"
#include "stream/opening.h"

namespace freezeframe::protocol {
namespace {

// Two of the largest batches, or 0.8 s of a group at 10 MB/s. When full, the oldest go: the writer
// or a peer still has them.
constexpr std::size_t early_bytes_max = 2 * batch_size_max + (64 << 10);

// What may wait for a slow disk: as much as a writer has on its way. Past it, batches count as
// early.
constexpr std::size_t unsynced_bytes_max = 32 << 20;

constexpr std::size_t gaps_told_max = 64;

constexpr Duration leap_second = 1s;

// A writer fetches the catalogue each second.
constexpr Duration settings_heard_within = 3s;

std::size_t memory_of(const Batch& batch) { return batch.body.size() + 2 * sizeof batch; }

Result<> check_alone(const Batch& batch) {
  const bool in_range = batch.seal >= beginning_of_time && batch.seal < end_of_time &&
                        batch.greatest < end_of_time && batch.body.size() <= batch_size_max;
  if (in_range && checksum_matches(batch)) return {};
  return fail(ErrorCode::invalid, "batch {} of stream {} {}", batch.number, raw(batch.stream),
              in_range ? "fails its checksum" : "is too large, or has an impossible instant");
}

}  // namespace

Result<> Intake::offer(Batch batch, WriterId writer, Now now) {
  const Readiness readiness = readiness_of(batch, now);
  if (readiness == Readiness::useless) return {};
  TRY(check_alone(batch));
  if (readiness == Readiness::ready) return append(batch);
  keep(std::move(batch), writer);
  return {};
}

Result<> Intake::take_fetched(const Batch& batch) {
  if (batch.number != state_.store.appended(batch.stream).count + 1 || is_past_end(batch))
    return {};
  TRY(check_alone(batch));
  TRY(check_place(batch));
  const std::optional<Config>& offered = state_.offered;
  const bool is_first = offered && contains(offered->first_members, state_.self);
  const Stream* stream = is_first ? offered->find(batch.stream) : nullptr;
  return state_.store.append_fetched(batch, stream != nullptr && batch.number <= stream->cut.count);
}

Intake::Readiness Intake::readiness_of(const Batch& batch, Now now) const {
  const std::uint64_t next = state_.store.appended(batch.stream).count + 1;
  if (batch.number < next || is_past_end(batch)) return Readiness::useless;
  const Stream* stream = state_.committed ? state_.committed->find(batch.stream) : nullptr;
  // A majority has what belongs to it, and a writer's word for that could no longer be checked.
  if (stream != nullptr && stream->closed) return Readiness::useless;
  if (stream == nullptr || batch.number > next || !has_room()) return Readiness::early;
  if (stream->slot == clock_slot || !state_.in_roster()) return Readiness::useless;
  if (is_too_far_ahead(batch, now.wall)) {
    RARE_PATH("intake: a seal waits for the clock");
    return Readiness::early;
  }
  return waits_for_writers(*stream, now.steady) ? Readiness::early : Readiness::ready;
}

bool Intake::waits_for_writers(const Stream& stream, Uptime now) const {
  const Resumption::Gate gate = resumption_.gate(now);
  if (gate == Resumption::Gate::open || !stream.writer_holds_frontier() ||
      state_.committed->settings.kind != DatasetKind::live) {
    return false;
  }
  // One that a peer holds can be fetched in any case, and the outage may not end without it.
  const Prefix appended = state_.store.appended(stream.id);
  for (const NodeId node : state_.committed->replicas()) {
    const Row* row = state_.rows.latest_row(node);
    if (row != nullptr && row->held(stream.id) > appended.count) return false;
  }
  RARE_PATH("intake: a batch waits out an outage");
  const Instant delivered = std::max(state_.store.delivered_seal(stream.id), stream.floor);
  return gate == Resumption::Gate::shut || (appended.count > state_.rows.delivered(stream.id) &&
                                            appended.seal > delivered + timing::outage);
}

bool Intake::is_too_far_ahead(const Batch& batch, Instant clock) const {
  if (!state_.committed) return false;
  const Settings& settings = state_.committed->settings;
  if (settings.kind != DatasetKind::live) return false;
  if (batch.seal > clock + settings.max_skew) return true;
  // A record may be `max_skew` ahead of a writer's clock that is as far ahead of this one.
  const Instant limit =
      std::max(clock + 2 * std::max(settings.max_skew, max_skew_), stamps_allowed_);
  return batch.greatest > limit && greatest_own_time(batch) > limit;
}

// A lifted stamp follows one that is saved already, however far ahead that was let through. One of
// a leap second is that second's end.
Instant Intake::greatest_own_time(const Batch& batch) const {
  if (own_times_.size() > open_streams_max) own_times_.clear();
  const auto [known, is_new] = own_times_.try_emplace(batch.checksum, beginning_of_time);
  BatchContent content;
  if (!is_new || !decode_batch(batch, content)) return known->second;
  for (std::size_t row = 0; row < content.saved.size(); ++row) {
    const std::uint32_t flags = content.saved.flags[row];
    if ((flags & flag::lifted) != 0) continue;
    const Duration moved = (flags & flag::leap_second) != 0 ? leap_second : 0ns;
    known->second = std::max(known->second, content.saved.stamp[row] - moved);
  }
  return known->second;
}

bool Intake::is_past_end(const Batch& batch) const {
  if (!state_.committed || raw(batch.stream) > state_.committed->streams_opened) return false;
  const Stream* stream = state_.committed->find(batch.stream);
  return stream == nullptr || (stream->closed && batch.number > stream->cut.count);
}

bool Intake::is_anothers(StreamId stream, WriterId sender) const {
  const Stream* known = state_.committed ? state_.committed->find(stream) : nullptr;
  return known != nullptr && !known->takes_from(sender);
}

bool Intake::has_room() const { return state_.store.unsynced_bytes() < unsynced_bytes_max; }

bool Intake::keeps_next_of(StreamId stream) const {
  return early_.contains({stream, state_.store.appended(stream).count + 1});
}

std::optional<Lacking> Intake::gap_before(const Poll& poll) const {
  if (!state_.committed || state_.committed->find(poll.stream) == nullptr) return std::nullopt;
  const std::uint64_t taken = state_.store.appended(poll.stream).count;
  if (taken >= poll.sent || !has_room()) return {};
  Lacking lacking{poll.stream, taken, poll.serial};
  if (const auto next = early_.find({poll.stream, taken + 1}); next != early_.end()) {
    // C2, C4. Each copy brings the writer's clock as it is now, which may show who is wrong.
    if (!is_too_far_ahead(next->second.first, clock_)) return {};
    lacking.gaps = {{taken + 1, taken + 1}};
    return lacking;
  }
  std::uint64_t first = taken + 1;
  for (auto kept = early_.upper_bound({poll.stream, taken});
       first <= poll.sent && lacking.gaps.size() < gaps_told_max; ++kept) {
    const bool is_last = kept == early_.end() || kept->first > std::pair(poll.stream, poll.sent);
    const std::uint64_t last = is_last ? poll.sent : kept->first.second - 1;
    if (first <= last) lacking.gaps.push_back({first, last});
    if (is_last || last + 1 == poll.sent) break;
    first = last + 2;
  }
  return lacking;
}

Result<> Intake::append(const Batch& batch) {
  if (state_.split.contains(batch.stream)) {
    return fail(ErrorCode::invalid, "the replicas were sent different batches of stream {}",
                raw(batch.stream));
  }
  TRY(check_place(batch));
  std::shared_ptr<const BatchView> view = TRY(BatchView::of(batch));
  TRY(check_content(*view));
  // Or else the next term would be cut at batches that no majority can ever hold.
  if (state_.peers_lack_room && !batch.body.empty()) {
    RARE_PATH("intake: the peers' disks are full");
    return fail(
        ErrorCode::no_space,
        "the disk of another replica is full. Make room, set a retention, or drop a dataset");
  }
  return state_.store.append(batch, std::move(view));
}

// Claims only grow while a stream is open, and a first member has accepted each before the writer
// hears of it. Another replica may refuse a sound batch, and then fetches it (D2).
Result<> Intake::check_content(const BatchView& view) const {
  const Batch& batch = view.batch();
  const Stream* stream = state_.committed->find(batch.stream);
  const Stream* next = state_.latest()->find(batch.stream);
  if (next != nullptr && next->claims.size() > stream->claims.size()) stream = next;
  Scope scope{stream->claims, state_.group, state_.sensors_limit()};
  if (const Listed* listed = state_.listing.current(state_.running)) scope.groups = listed->groups;
  scope.layouts = &state_.listing.last();
  return check_claims(view, scope);
}

Result<> Intake::check_place(const Batch& batch) const {
  CHECK(batch.number == state_.store.appended(batch.stream).count + 1, "a stream has no gaps");
  Instant sealed = state_.store.appended(batch.stream).seal;
  if (const Stream* stream = state_.committed ? state_.committed->find(batch.stream) : nullptr) {
    if (batch.side != stream->side) {
      return fail(ErrorCode::invalid, "batch {} is of the wrong kind for stream {}", batch.number,
                  raw(batch.stream));
    }
    sealed = std::max(sealed, stream->floor);
  }
  if (batch.seal < sealed || batch.least <= sealed) {
    return fail(ErrorCode::invalid, "batch {} of stream {} goes back behind the stream's seal",
                batch.number, raw(batch.stream));
  }
  return {};
}

void Intake::keep(Batch batch, WriterId writer) {
  const std::size_t memory = memory_of(batch);
  const std::pair key(batch.stream, batch.number);
  if (early_.try_emplace(key, std::move(batch), writer).second) early_bytes_ += memory;
  while (early_bytes_ > early_bytes_max) {
    RARE_PATH("intake: an early batch dropped");
    early_bytes_ -= memory_of(early_.begin()->second.first);
    early_.erase(early_.begin());
  }
}

void Intake::note_max_skew(Instant clock) {
  if (!state_.committed || clock == beginning_of_time) return;
  const Duration before = std::exchange(max_skew_, state_.committed->settings.max_skew);
  if (before > max_skew_)
    stamps_allowed_ = std::max(stamps_allowed_, clock + settings_heard_within + 2 * before);
}

Uptime Intake::on_turn(Now now) {
  clock_ = now.wall;
  note_max_skew(now.wall);
  Uptime next = early_.empty() ? never : resumption_.opens_at(now.steady);
  for (auto kept = early_.begin(); kept != early_.end();) {
    const auto& [batch, writer] = kept->second;
    const Readiness readiness =
        is_anothers(batch.stream, writer) ? Readiness::useless : readiness_of(batch, now);
    if (readiness == Readiness::early) {
      if (batch.seal > now.wall || is_too_far_ahead(batch, now.wall))
        next = std::min(next, now.steady + timing::clock_step);
      kept = early_.upper_bound({batch.stream, std::numeric_limits<std::uint64_t>::max()});
      continue;
    }
    // The writer sends a refused batch again, and is told why then.
    if (readiness == Readiness::ready) std::ignore = append(batch);
    early_bytes_ -= memory_of(batch);
    kept = early_.erase(kept);
  }
  CHECK(early_.empty() == (early_bytes_ == 0), "early batches are counted once each");
  return next;
}

}  // namespace freezeframe::protocol
