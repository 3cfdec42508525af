#include "stream/stream_writer.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/check.h"
#include "base/sensor_search.h"
#include "stream/opening.h"
#include "stream/timing.h"
#include "wire/message.h"

namespace freezeframe {
namespace {

// No slot has this for its latest. So a claim opens no stream, even once its own is forgotten.
constexpr StreamId no_such_stream{std::numeric_limits<std::underlying_type_t<StreamId>>::max()};

void sort_unique(std::vector<SensorId>& sensors) {
  if (!std::ranges::is_sorted(sensors)) std::ranges::sort(sensors);
  sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
}

std::size_t sensors_listed_in(const Config& config) {
  std::size_t sensors = 0;
  for (const Stream& stream : config.streams) sensors += stream.claims.size();
  for (const Absence& absence : config.absences) sensors += absence.sensors.size();
  return sensors;
}

}  // namespace

StreamWriter::StreamWriter(Network& network, Options options)
    : network_(network),
      group_(options.group),
      open_{.slot = options.side ? side_slot(options.nonce) : options.slot,
            .nonce = options.nonce,
            .grace = options.grace,
            .owner = std::move(options.owner),
            .after_silence = options.after_silence,
            .side = options.side,
            .with_side = options.with_side,
            .answers_for_causes = true,
            .of_a_rival = options.of_a_rival},
      window_(options.window_bytes,
              options.side ? SendWindow::Traffic::late : SendWindow::Traffic::live),
      wanted_(std::move(options.claims)) {
  sort_unique(wanted_);
  follow(options.roster);
}

void StreamWriter::on_message(NodeId from, const GroupMessage& message, Now now) {
  on_heard(now.steady);
  if (std::exchange(polled_instead_, false)) ask_at_ = long_ago;
  if (const auto* update = std::get_if<RowUpdate>(&message)) {
    on_row(from, *update, now);
  } else if (const auto* committed = std::get_if<Committed>(&message)) {
    on_committed(from, committed->config, now);
  } else if (const auto* gap = std::get_if<Lacking>(&message)) {
    on_gap(from, *gap, now);
  } else if (const auto* refused = std::get_if<Refused>(&message)) {
    if (refused->stream == stream_) trouble_ = refused->error;
  }
}

Uptime StreamWriter::on_turn(Now now) {
  listens_ = true;
  if (state_ == State::closed || state_ == State::refused) return never;
  if (state_ == State::open && !finishing_ && seal_wanted_ > sent_.seal) log({}, now);
  Uptime next = never;
  if (has_request() || idles()) {
    // A sign of life goes a little early if there is a turn anyway, mostly in a batch's packet.
    const Duration slack = idles() && !has_request() ? request_period() / 5 : 0ns;
    if (now.steady + slack >= ask_at_ || (may_finish() && !finish_asked_)) {
      finish_asked_ = may_finish();
      // A stream that opened for a writer who cannot hear of it would only hold the frontier.
      polled_instead_ =
          state_ == State::opening && !open_.side && heard_at_ < now.steady - timing::ask_every;
      broadcast(polled_instead_ ? poll() : request());
      ask_at_ = now.steady + request_period();
      if (polled_instead_ && !config_) {
        first_polls_every_ = std::min<Duration>(2 * first_polls_every_, timing::ask_every);
        ask_at_ = now.steady + first_polls_every_;
      }
    }
    next = ask_at_;
  }
  for (Follower& follower : followers_) fill_gaps(follower, now);
  if (state_ == State::open) next = std::min(next, release(now));
  for (Follower& follower : followers_) {
    if (acked_ >= ack_wanted_) follower.poll_at = never;
    if (now.steady >= follower.poll_at) send_poll(follower, now);
    next = std::min(next, follower.poll_at);
  }
  return next;
}

bool StreamWriter::has_request() const {
  if (state_ == State::opening || !wanted_.empty()) return true;
  return may_finish() || lacks_config();
}

bool StreamWriter::lacks_config() const {
  const Epoch* epoch = rows_.latest_epoch();
  return epoch != nullptr && epoch->term > config_->term;
}

// Such a stream may send no batch for long. Its replicas must still know where to find its writer.
bool StreamWriter::idles() const {
  if (state_ != State::open || may_finish()) return false;
  if (open_.side) return acked_ == window_.released();  // It may be giving way.
  if (acked_ != sent_.count) return false;
  const Stream* own = config_->find(stream_);
  return config_->settings.kind == DatasetKind::archive && own != nullptr && !own->claims.empty();
}

Duration StreamWriter::request_period() const {
  if (idles()) return std::max<Duration>(open_.grace / timing::polls_per_grace, 1ms);
  if (open_.side && config_ && !config_->has_side_streams()) return timing::upgrade_asked_every;
  // Each request lists all that is wanted, and each answer all that is claimed.
  const std::size_t listed = wanted_.size() + (config_ ? sensors_listed_in(*config_) : 0);
  return std::max(timing::ask_every,
                  static_cast<std::int64_t>(listed) * timing::ask_every_per_sensor);
}

Poll StreamWriter::poll() const {
  return {.stream = stream_,
          .term = config_ ? config_->term : Term{},
          .side = open_.side,
          .idle = idles(),
          .acked = acked_};
}

GroupMessage StreamWriter::request() const {
  // L1: a replica that does not know of side streams would open an ordinary one.
  if (open_.side && !(config_ && config_->has_side_streams())) return poll();
  if (may_finish()) return Finish{.stream = stream_, .still_absent = open_.still_absent};
  if (state_ == State::opening || !wanted_.empty()) return opening();
  return poll();
}

void StreamWriter::take_over_after(Duration silence, Instant hears_from) {
  open_.hears_from = hears_from;
  open_.after_silence = silence;
}

void StreamWriter::make_way(Now now) {
  if (now.steady < made_way_at_ + timing::ask_every) return;
  made_way_at_ = now.steady;
  Poll notice = poll();
  notice.makes_way = true;
  broadcast(notice);
}

Open StreamWriter::opening() const {
  Open open = open_;
  open.claims = wanted_;
  if (state_ != State::opening) open.replaces = no_such_stream;
  if (config_ && state_ == State::opening) open.known = config_->term;
  return open;
}

void StreamWriter::send(Instant seal, Body body, Now now, Duration age) {
  CHECK(state_ == State::open && !finishing_, "a batch needs an open stream");
  if (std::max(seal, greatest_sent_) < open_.past_arrivals && !body.bytes.empty() &&
      config_->level >= FeatureLevel::release_0_10) {
    RARE_PATH("stream: a batch's logging stamp is raised past a move");
    body.greatest = std::max(body.greatest, open_.past_arrivals);
  }
  greatest_sent_ = std::max(greatest_sent_, body.greatest);
  const Batch& batch = unacked_.emplace_back(
      make_batch(stream_, sent_.count + 1, seal, std::move(body), open_.side));
  dropped_.push_back(false);
  CHECK(seal >= sent_.seal, "a seal fell");
  CHECK(batch.least > sent_.seal, "P7: a record is stamped beneath its stream's seal");
  sent_ = batch.prefix();
  if (sealed_ahead_ && acked_ >= ack_wanted_ &&
      now.steady < ack_wanted_at_ + timing::ack_wanted_every) {
    last_unhurried_ = sent_.count;
  } else {
    ack_wanted_ = sent_.count;
    ack_wanted_at_ = now.steady;
  }
  sums_.push_back(sum_after(sums_.back(), batch.checksum));
  while (sums_.size() > sent_.count - acked_ + 1) sums_.pop_front();
  unacked_bytes_ += batch.body.size();
  window_.add(batch.body.size(), now.steady - age);
  release(now);
}

// Gives when the next may go.
Uptime StreamWriter::release(Now now) {
  for (;;) {
    const Uptime due = window_.next_at(is_deaf(now.steady));
    if (due > now.steady) return due;
    if (lacks_body(window_.released() + 1)) return never;
    transmit(batch(window_.released() + 1), now);
  }
}

void StreamWriter::transmit(const Batch& batch, Now now) {
  Append append = wrap(batch, now);
  if (std::max(acked_, last_unhurried_) >= window_.released()) waits_since_ = sent_at_;
  sent_at_ = now.steady;
  window_.release(now.steady);
  ack_timer_.on_sent(now.steady);
  if (heard_at_ >= spoke_at_ && !append.ack_can_wait) spoke_at_ = now.steady + 1ns;
  append.rows.reserve(followers_.size());
  for (Follower& follower : followers_) {
    if (follower.row_to_relay) append.rows.push_back(std::move(*follower.row_to_relay));
    follower.row_to_relay.reset();
    if (const Duration took = std::exchange(follower.slowest_ack, {}); took > 0ns && !open_.side) {
      append.ack_times.push_back({follower.node, took});
    }
    follower.poll_at = std::min(follower.poll_at, next_poll(now));
  }
  broadcast(std::move(append));
}

Append StreamWriter::wrap(Batch batch, Now now) const {
  const bool ack_can_wait = batch.number > ack_wanted_;
  return {.batch = std::move(batch),
          .sent_at = now.wall,
          .deaf = is_deaf(now.steady),
          .takes_only_own = true,
          .sealed_ahead = sealed_ahead_,
          .ack_can_wait = ack_can_wait,
          .rest = rest_,
          .holder = holder_};
}

// A replica takes a while to get round hundreds of writers, and their polls would add to that.
Duration StreamWriter::poll_after() const {
  return std::max(timing::poll_after, std::ssize(config_->streams) * timing::poll_after_per_stream);
}

Uptime StreamWriter::next_poll(Now now) const {
  const Duration to_the_end = std::chrono::abs(waits_since_ + open_.grace - now.steady);
  return now.steady + std::clamp(to_the_end / 2, timing::last_polls_every, poll_after());
}

void StreamWriter::log(const BatchContent& content, Now now) {
  CHECK(open_.side && content.is_only_rejections(), "only a side stream logs, and only rejections");
  send(std::max({sent_.seal, seal_wanted_, logging_time_.value_or(now.wall)}), content, now);
}

// The poll follows the batches through every queue. So a batch that it finds missing is lost, and
// no other is ever sent again: on a narrow link, repeats of what is only queued would fill it.
void StreamWriter::send_poll(Follower& follower, Now now) {
  follower.poll_at = next_poll(now);
  Poll numbered = poll();
  numbered.sent = follower.gaps.empty() ? window_.released() : follower.gaps.front().first - 1;
  numbered.serial = ++polls_;
  network_.send(peer_of(follower.node), {group_, numbered});
  // The owner may be slow to give a body back, and a batch that found no room goes again only
  // seldom. Meanwhile the replica must not take the writer for dead.
  const std::uint64_t next = std::max(follower.held, acked_) + 1;
  const bool found_no_room = trouble_ && trouble_->code == ErrorCode::no_space;
  if (next <= sent_.count && (lacks_body(next) || found_no_room) && !is_deaf(now.steady)) {
    Poll alive = poll();
    alive.idle = true;
    network_.send(peer_of(follower.node), {group_, alive});
  }
}

void StreamWriter::on_gap(NodeId from, const Lacking& lacking, Now now) {
  const auto follower = std::ranges::find(followers_, from, &Follower::node);
  if (state_ != State::open || lacking.stream != stream_ || follower == followers_.end() ||
      lacking.serial <= follower->polls_before) {
    return;
  }
  follower->held = std::min(follower->held, lacking.taken);
  std::deque<Lacking::Gap>& gaps = follower->gaps;
  if (trouble_) {
    // Whatever made the replica refuse that batch may last, so only that one goes, and seldom.
    if (now.steady < follower->offered_at + follower->refusal_lasts) return;
    follower->offered_at = now.steady;
    follower->refusal_lasts =
        std::clamp(2 * follower->refusal_lasts, timing::poll_after, timing::refusal_lasts_max);
    gaps = {{lacking.taken + 1, lacking.taken + 1}};
    return;
  }
  if (lacking.taken >= acked_) window_.on_loss();
  if (lacking.gaps.empty()) gaps = {{lacking.taken + 1, window_.released()}};
  for (const Lacking::Gap& gap : lacking.gaps | std::views::reverse) {
    if (gaps.empty() || gap.last < gaps.front().first) gaps.push_front(gap);
  }
}

// Acked batches that a replica lacks are its own business: it fetches them from a peer (D2).
void StreamWriter::fill_gaps(Follower& follower, Now now) {
  const std::uint64_t held = std::min(std::max(follower.held, acked_), window_.released());
  while (!follower.gaps.empty()) {
    Lacking::Gap& gap = follower.gaps.front();
    gap.first = std::max(gap.first, held + 1);
    if (gap.first > std::min(gap.last, window_.released())) {
      follower.gaps.pop_front();
      continue;
    }
    if (lacks_body(gap.first) || !window_.has_room(held, gap.first - 1)) return;
    RARE_PATH("writer: batch sent again");
    network_.send(peer_of(follower.node), {group_, wrap(batch(gap.first++), now)});
    follower.polls_before = polls_;
  }
}

void StreamWriter::raise_acked(std::uint64_t count, Now now) {
  acked_ = std::max(acked_, count);
  window_.on_acked(acked_, now.steady);
}

void StreamWriter::on_row(NodeId from, const RowUpdate& update, Now now) {
  if (state_ != State::open) return;
  if (open_.side && update.revision_awaited < end_of_time) {
    seal_wanted_ = std::max(seal_wanted_, update.revision_awaited + 1ns);
  }
  if (idles()) return;  // These are the rows of its owner's other stream.
  const Row& row = update.row;
  if (update.only_own && (row.entries.size() != 1 || row.entries.front().stream != stream_)) return;
  if (is_as_sent(row)) keep_row(update);
  const std::uint64_t delivered = std::min(held_by_members(), window_.released());
  if (delivered > acked_) {
    raise_acked(delivered, now);
    waits_since_ = now.steady;
    trouble_.reset();
  }
  const auto follower = std::ranges::find(followers_, row.from, &Follower::node);
  if (follower == followers_.end() || from != row.from) return;
  const std::uint64_t held = row.held(stream_);
  if (held > follower->held) {
    // If no ack follows, a member's rows may not reach this writer. A poll brings them from others.
    if (now.steady < waits_since_ + poll_after()) follower->poll_at = now.steady + poll_after();
    follower->refusal_lasts = {};
    const std::uint64_t timed = std::clamp(last_unhurried_ + 1, follower->held + 1, held);
    if (listens_)
      follower->slowest_ack = std::max(follower->slowest_ack, ack_timer_.age_of(timed, now.steady));
  }
  // A replica says its count for each batch that is past a gap. If the missing one's ack could
  // wait, no poll would find that gap for long, though it holds the frontier.
  if (held >= acked_ && held < std::min(last_unhurried_, window_.released())) {
    RARE_PATH("writer: a batch whose ack could wait may be lost");
    ack_wanted_ = std::max(ack_wanted_, std::exchange(last_unhurried_, held));
    for (Follower& each : followers_) each.poll_at = now.steady;
  }
  follower->held = held;  // It falls if the replica lost its disk.
  // The replicas of many writers trade their rows directly.
  if (!update.only_own && row.entries.size() < 2 * many_writers) follower->row_to_relay = row;
  follower->awaited = {update.awaited, update.awaited_next};
  follower->busy = update.busy;
}

void StreamWriter::keep_row(const RowUpdate& update) {
  if (!update.only_own) rows_.add(update.row);
  if (!update.in_force) return;
  const Row own = only_entry_of(update.row, stream_);
  if (own.entries.empty()) return;
  if (!own_counts_) own_counts_ = std::make_unique<RowTable>();
  own_counts_->add(own);
}

std::uint64_t StreamWriter::held_by_members() const {
  const std::uint64_t held = rows_.held_by_members(stream_);
  return own_counts_ ? std::max(held, own_counts_->held_by_members(stream_)) : held;
}

Instant StreamWriter::stable() const {
  const Instant stable = rows_.stable(config_->term);
  return own_counts_ ? std::max(stable, own_counts_->stable(config_->term)) : stable;
}

// W2. A count that is acked already proves nothing new.
bool StreamWriter::is_as_sent(std::uint64_t count, RunningSum sum) const {
  const std::uint64_t later = sent_.count - count;
  return later >= sums_.size() || !differ(sum, sums_[sums_.size() - 1 - later]);
}

bool StreamWriter::is_as_sent(const Row& row) const {
  const auto entry = std::ranges::find(row.entries, stream_, &Row::Entry::stream);
  return entry == row.entries.end() || is_as_sent(entry->held, entry->sum);
}

Instant StreamWriter::awaited() const {
  Instant least = end_of_time;
  for (const Follower& follower : followers_) {
    for (const Instant at : follower.awaited) least = at > sent_.seal ? std::min(least, at) : least;
  }
  return least;
}

void StreamWriter::on_committed(NodeId from, const Config& config, Now now) {
  if (config_ && config.term < config_->term) return;
  if (!config_ || config.term > config_->term) {
    if (open_.side && state_ == State::opening && config.has_side_streams()) ask_at_ = long_ago;
    config_ = config;
    witnesses_.clear();
    follow(config.replicas());
  }
  if (!contains(witnesses_, from)) witnesses_.push_back(from);
  if (state_ == State::opening) judge_opening();
  if (state_ == State::open) judge_stream(now);
}

void StreamWriter::judge_opening() {
  if (const Stream* mine = config_->find(open_.nonce)) {
    state_ = State::open;
    stream_ = mine->id;
    sent_ = {0, mine->floor};
    trouble_.reset();
    return;
  }
  const Stream* latest = config_->latest_in(open_.slot);
  const StreamId replaces = latest != nullptr ? latest->id : StreamId{};
  if (std::exchange(open_.replaces, replaces) != replaces) ask_at_ = long_ago;
  std::optional<Error> obstacle = obstacle_to(opening(), *config_);
  // One replica alone may be behind, and show an obstacle that is gone.
  if (obstacle && !config_->is_majority(witnesses_)) return;
  trouble_ = std::move(obstacle);
  if (trouble_ && !open_.after_silence) state_ = State::refused;
}

void StreamWriter::judge_stream(Now now) {
  const Stream* mine = config_->find(stream_);
  if (mine == nullptr) {
    // Some of what is unacked may be delivered, which only its keys can tell.
    RARE_PATH("writer: its stream is forgotten");
    state_ = State::closed;
    return;
  }
  const Term branch = config_->recovery ? config_->recovery->term : branch_;
  if (std::exchange(branch_, branch) != branch && mine->cut.count < acked_) {
    RARE_PATH("writer: a forced recovery lost acked batches");
    state_ = State::closed;
    return;
  }
  if (!is_as_sent(mine->cut.count, mine->cut_sum)) {
    RARE_PATH("writer: its stream has batches that it did not send");
    state_ = State::closed;
    return;
  }
  CHECK(mine->cut.count <= window_.released(), "a cut is past the last batch sent");
  CHECK(!mine->closed || mine->cut.count >= acked_, "P2: a stream ended before an acked batch");
  raise_acked(mine->cut.count, now);
  if (mine->closed) state_ = State::closed;
  const bool confirmed = config_->is_majority(witnesses_);
  std::erase_if(wanted_, [&](SensorId sensor) {
    const Stream* claimant = claimant_of(*config_, sensor);
    return claimant == mine || (claimant != nullptr && confirmed);
  });
}

void StreamWriter::follow(const Nodes& replicas) {
  replicas_ = replicas;
  std::erase_if(followers_, [&](const Follower& each) { return !contains(replicas, each.node); });
  for (const NodeId node : replicas) {
    if (std::ranges::find(followers_, node, &Follower::node) == followers_.end()) {
      followers_.push_back({.node = node, .poll_at = long_ago});
    }
  }
}

std::optional<Batch> StreamWriter::take_acked() {
  if (unacked_.empty() || unacked_.front().number > acked_) return std::nullopt;
  Batch batch = std::move(unacked_.front());
  unacked_.pop_front();
  dropped_.pop_front();
  unacked_bytes_ -= batch.body.size();
  return batch;
}

void StreamWriter::drop_body(std::uint64_t number) {
  unacked_bytes_ -= std::exchange(batch(number).body, {}).size();
  dropped_[number - unacked_.front().number] = true;
}

void StreamWriter::give_back_body(std::uint64_t number, SharedBytes body) {
  CHECK(lacks_body(number), "a body is given back that was not dropped");
  unacked_bytes_ += body.size();
  batch(number).body = std::move(body);
  dropped_[number - unacked_.front().number] = false;
}

void StreamWriter::claim(std::span<const SensorId> sensors) {
  std::vector<SensorId> added;
  std::ranges::copy_if(sensors, std::back_inserter(added), [&](SensorId sensor) {
    return !holds(sensor) && !is_among(wanted_, sensor);
  });
  sort_unique(added);
  const auto first_added = wanted_.insert(wanted_.end(), added.begin(), added.end());
  std::inplace_merge(wanted_.begin(), first_added, wanted_.end());
  witnesses_.clear();
  ask_at_ = long_ago;
}

bool StreamWriter::holds(SensorId sensor) const {
  const Stream* claimant = state_ == State::open ? claimant_of(*config_, sensor) : nullptr;
  return claimant != nullptr && claimant->id == stream_;
}

bool StreamWriter::taken_over() const {
  const Stream* latest = config_ ? config_->latest_in(open_.slot) : nullptr;
  return latest != nullptr && !latest->closed && latest->nonce != open_.nonce;
}

void StreamWriter::broadcast(GroupMessage message) {
  const Message wrapped{group_, std::move(message)};
  for (const NodeId node : replicas_) network_.send(peer_of(node), wrapped);
}

}  // namespace freezeframe
