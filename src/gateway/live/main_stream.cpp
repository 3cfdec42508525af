#include "gateway/live/main_stream.h"

#include <algorithm>

#include "base/fading.h"
#include "gateway/outbox/outbox.h"
#include "stream/opening.h"

namespace freezeframe::gateway {
namespace {

// After a refusal, such as for too many writers.
constexpr Duration reopen_after = 20ms;

// Each takeover makes both gateways judge their backlogs again, so two that are short of CPU would
// stall each other for ever. With these, the wait grows if a group is lost more often than every 2
// s.
constexpr int back_off_growth = 4;
constexpr Duration back_off_halves_every = 1s;

// For a stream of its slot. A request that was held up can open one long after its writer has gone
// on to another nonce. One of a pair cannot tell, and takes it over as it would the other's.
bool is_own(const Stream& stream, const Context& context) {
  return !context.policy.has_named_slot ||
         (context.run != 0 && stream.run == context.run && stream.owner == context.setup.owner);
}

}  // namespace

Nodes MainStream::replicas() const {
  Nodes nodes = context_.roster_of(group_);
  for (const NodeId node : replicas_) {
    if (!contains(nodes, node)) nodes.push_back(node);
  }
  return nodes;
}

void MainStream::start(std::vector<SensorId> claims, Duration patience, Nonce side) {
  if (nonce_ == Nonce{}) nonce_ = Nonce{context_.random()};
  StreamWriter::Options stream{.group = group_,
                               .roster = replicas(),
                               .slot = context_.slot,
                               .nonce = nonce_,
                               .owner = context_.setup.owner,
                               .grace = context_.grace(),
                               .claims = std::move(claims),
                               .with_side = side,
                               .window_bytes = window_bytes_of(context_)};
  if (context_.policy.shares_slot) stream.after_silence = patience;
  if (!writer_) asked_at_ = context_.now.steady;
  writer_.emplace(context_.network, std::move(stream));
  writer_->set_still_absent(still_absent_);
  writer_->set_past_arrivals(past_arrivals_);
  if (context_.run != 0) rank_this_run();
}

void MainStream::set_past_arrivals(Instant instant) {
  past_arrivals_ = instant;
  if (writer_) writer_->set_past_arrivals(instant);
}

// G3. A later run pushes an earlier aside, and never the other way. A pair, or an earlier release,
// has no number, and then only a gateway's first stream in the group may.
std::optional<Duration> MainStream::silence_before_opening(const Stream* latest) const {
  if (latest != nullptr && is_own(*latest, context_)) return std::nullopt;
  const bool numbered = latest != nullptr && latest->run != 0;
  const bool pushes = numbered ? latest->run < context_.run : last_stream_ == StreamId{};
  return pushes ? std::nullopt : std::optional(context_.grace());
}

// Until its first stream opens, a run is later than any that it hears of, whatever their clocks.
void MainStream::rank_this_run() {
  const Config* config = writer_->config();
  const Stream* latest = config != nullptr ? config->latest_in(context_.slot) : nullptr;
  if (latest != nullptr && context_.counts.streams_opened == 0 && latest->run != context_.run) {
    context_.run = std::max(context_.run, latest->run + 1);
  }
  writer_->open_as_run(context_.run, silence_before_opening(latest));
}

bool MainStream::asks_the_wrong_nodes() const {
  const auto is_asked = [this](NodeId node) { return contains(writer_->replicas(), node); };
  return writer_ && writer_->config() == nullptr &&
         !std::ranges::all_of(context_.roster_of(group_), is_asked);
}

MainStream::News MainStream::on_message(NodeId from, const GroupMessage& message) {
  if (!opened_) writer_->open_with_grace(context_.grace());
  writer_->on_message(from, message, context_.now);
  News news;
  const Config* config = writer_->config();
  news.config = config != nullptr && std::exchange(term_seen_, config->term) != config->term;
  if (news.config) replicas_ = writer_->replicas();
  if (writer_->state() == StreamWriter::State::opening && context_.run != 0) rank_this_run();
  if (writer_->state() != StreamWriter::State::open) {
    note_fatal();
  } else if (!std::exchange(opened_, true)) {
    news.opened = true;
    still_absent_.clear();
    trouble_.reset();
    last_stream_ = writer_->stream();
  }
  return news;
}

void MainStream::pass_on_hearing() {
  if (opened_ && !writer_->is_deaf(context_.now.steady + deaf_after / 2)) return;
  for (const NodeId node : writer_->replicas()) {
    const auto heard = context_.heard_at.find(node);
    if (heard != context_.heard_at.end()) writer_->on_heard(heard->second);
  }
}

Uptime MainStream::listens_since() const {
  return std::min(context_.started_at, context_.setup.listens_since);
}

void MainStream::pass_on_listening() {
  if (!context_.policy.has_named_slot) return;
  const Instant since = context_.clock_at(listens_since());
  writer_->open_as_listening(since, context_.now.steady - listens_since());
  if (!context_.clock_confirmed) told_unconfirmed_ = std::min(told_unconfirmed_, since);
}

bool MainStream::has_hidden_an_absence() {
  if (told_unconfirmed_ == end_of_time || !is_open() || !context_.clock_confirmed) return false;
  const Instant told = std::exchange(told_unconfirmed_, end_of_time);
  const Instant since = context_.clock_at(listens_since());
  return since - context_.dataset->max_skew > told &&
         since - first_record_age_max > writer_->sent().seal;
}

// A wrong clock may have given a dead forerunner the higher number, but no seal from after its
// death.
bool MainStream::has_a_successor() const {
  const Config* config = writer_->config();
  const Stream* latest = config != nullptr ? config->latest_in(context_.slot) : nullptr;
  return latest != nullptr && context_.run != 0 && latest->run > context_.run &&
         context_.clock_confirmed && latest->cut.seal > context_.clock_at(context_.started_at);
}

void MainStream::note_fatal() {
  const Config* config = writer_->config();
  if (config != nullptr && config->finished()) {
    fatal_ = Error{ErrorCode::unsafe, "the archive is finished, and so final"};
  } else if (writer_->state() == StreamWriter::State::opening && !context_.policy.shares_slot &&
             (standing_by() || has_a_successor())) {
    fatal_ =
        Error{ErrorCode::denied, fmt::format("{} has taken this gateway's place in group {}",
                                             config->latest_in(context_.slot)->owner, raw(group_))};
  }
}

void MainStream::finish(std::vector<SensorId> still_absent) {
  closing_ = true;
  writer_->set_still_absent(std::move(still_absent));
  writer_->finish();
}

void MainStream::on_closed() {
  if (opened_ && !closing_) {
    back_off_ =
        std::max(context_.setup.options.takeover_after,
                 std::min(back_off_growth * back_off(), back_off_growth * context_.grace()));
    lost_at_ = context_.now.steady;
  }
  last_stream_ = writer_->stream();
  writer_.reset();
  nonce_ = {};
  opened_ = closing_ = false;
}

void MainStream::on_refused(bool try_again_at_once) {
  // A rival may be dead. Only once it is seen to write are its sensors denied.
  trouble_ = try_again_at_once ? std::nullopt : writer_->trouble();
  start_at_ = context_.now.steady + (try_again_at_once ? 0ms : reopen_after);
  writer_.reset();
}

void MainStream::abandon() {
  writer_->withdraw();
  writer_.reset();
  nonce_ = {};
}

bool MainStream::standing_by() const {
  if (!writer_ || opened_ || !writer_->taken_over()) return false;
  // A replica that is behind may still show this gateway's own last stream as open.
  const Stream* latest = writer_->config()->latest_in(context_.slot);
  return latest->id > last_stream_ && !is_own(*latest, context_) &&
         (context_.policy.shares_slot ||
          (last_stream_ != StreamId{} && silence_before_opening(latest)));
}

bool MainStream::has_claims() const {
  const Stream* own = is_open() ? writer_->config()->find(writer_->stream()) : nullptr;
  return own != nullptr && !own->claims.empty();
}

bool MainStream::found_absent(SensorId sensor) const {
  const Stream* own = opened_ ? writer_->config()->find(writer_->stream()) : nullptr;
  return own != nullptr && std::ranges::binary_search(own->found_absent, sensor);
}

bool MainStream::awaits_record(SensorId sensor, Instant latest) const {
  return opened_ && std::ranges::any_of(writer_->config()->absences, [&](const Absence& absence) {
           return absence.until_record && absence.to == end_of_time && absence.from >= latest &&
                  std::ranges::binary_search(absence.sensors, sensor);
         });
}

bool MainStream::may_be_ending_an_absence() const {
  const auto is_free = [this](SensorId sensor) {
    return claimant_of(*writer_->config(), sensor) == nullptr;
  };
  return context_.policy.is_short_lived && !context_.dataset->archive && is_open() &&
         std::ranges::any_of(writer_->asked_for(), is_free);
}

bool MainStream::has_company() const {
  return std::ranges::any_of(writer_->config()->streams, [this](const Stream& stream) {
    return stream.writer_holds_frontier() && stream.slot != context_.slot;
  });
}

Duration MainStream::lateness() const {
  // A change reaches the catalogue and the group at different times, and the longer is safe.
  const Config* config = writer_ ? writer_->config() : nullptr;
  return std::max(context_.dataset->lateness_of(group_),
                  config != nullptr ? config->settings.lateness : 0ns);
}

Duration MainStream::back_off() const {
  if (lost_at_ == long_ago) return {};
  return faded(back_off_, context_.now.steady - lost_at_, back_off_halves_every);
}

std::optional<Error> MainStream::trouble() const {
  if (fatal_) return fatal_;
  return writer_ && writer_->trouble() ? writer_->trouble() : trouble_;
}

}  // namespace freezeframe::gateway
