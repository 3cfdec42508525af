#include "formats/c37/stream.h"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>
#include <cmath>

#include "base/fail.h"
#include "formats/c37/data.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::uint16_t last_fragment = 0xFFFF;
constexpr std::size_t fragments_bytes_max = 4 << 20;
constexpr std::size_t retellings_max = 64;

// A device that is told to start may wait for the next whole second.
constexpr Duration start_delay_max = std::chrono::seconds(1);

// One that breaks off at each request, by hanging up or by starting again, cannot be checked.
constexpr int broken_checks_max = 2;

using Sign = ChangeWatch::Sign;

bool has_scales_of_its_own(const StreamConfig& config) {
  return config.kind == FrameKind::config3 &&
         std::ranges::any_of(config.pmus, has_scales_of_config3);
}

// Many devices count their changes differently in the two frames.
bool describe_same_frames(StreamConfig second, const StreamConfig& third) {
  for (std::size_t i = 0; i < std::min(second.pmus.size(), third.pmus.size()); ++i)
    second.pmus[i].change_count = third.pmus[i].change_count;
  return retells(second, third);
}

bool lacks_a_factor(const StreamConfig& config) {
  return std::ranges::any_of(config.pmus, [](const Pmu& pmu) {
    return std::ranges::count(pmu.phasors, 0.0, &Pmu::Phasor::scale) > 0;
  });
}

void fill_in_factors(StreamConfig& third, const StreamConfig& second) {
  for (std::size_t place = 0; place < third.pmus.size(); ++place) {
    for (std::size_t i = 0; Pmu::Phasor & phasor : third.pmus[place].phasors) {
      if (phasor.scale == 0) phasor.scale = second.pmus[place].phasors[i].scale;
      ++i;
    }
  }
}

}  // namespace

std::size_t HeldFrames::add(const Frame& frame, Instant arrival, bool interrupted) {
  Held& added = held_.emplace_back(
      Held{frame, Bytes(frame.body.begin(), frame.body.end()), arrival, interrupted});
  added.frame.body = added.body;
  bytes_ += sizeof(Held) + added.body.size();
  std::size_t dropped = 0;
  for (; bytes_ > bytes_max_; held_.pop_front(), ++dropped)
    bytes_ -= sizeof(Held) + held_.front().body.size();
  return dropped;
}

Result<> StreamDecoder::take(const Frame& frame, Instant arrival) {
  if (frame.version != 1 && frame.version != 2) {
    dropped_ += frame.kind == FrameKind::data ? 1 : 0;
    return fail(
        ErrorCode::invalid,
        "its frames are of version {}, and only 1 (C37.118-2005) and 2 (C37.118.2-2011) are known",
        frame.version);
  }
  if (frame.kind == FrameKind::config2) return take_config(frame.kind, frame.body, arrival);
  if (frame.kind == FrameKind::config3) return take_fragment(frame.body, arrival);
  if (frame.kind != FrameKind::data) return {};
  ++numbered_;
  take_data(frame, arrival);
  return {};
}

void StreamDecoder::resume(ConfigPtr former, const std::deque<HeldFrames::Held>& frames) {
  former_ = std::move(former);
  needs_config3_ = needs_config3_ || (former_ && has_scales_of_its_own(*former_));
  numbered_ += frames.size();
  for (const HeldFrames::Held& held : frames) {
    Frame frame = held.frame;
    frame.body = held.body;
    dropped_ += held_.add(frame, held.arrival, held.interrupted);
  }
}

std::uint64_t StreamDecoder::read_earlier(const std::deque<HeldFrames::Held>& frames,
                                          Listener& listener) const {
  if (frames.empty()) return 0;
  StreamDecoder earlier(listener, options_);
  earlier.resume(config_, frames);
  earlier.interrupt();
  earlier.apply(config_, std::max(told_at_, frames.back().arrival));
  earlier.finish();
  return earlier.dropped() + earlier.mistimed();
}

ConfigPtr StreamDecoder::last_config() const {
  const ConfigPtr& last = config_ ? config_ : former_;
  if (!last) return held_.all().empty() ? deferred_ : nullptr;
  return deferred_ && *deferred_ != *last && !retells(*deferred_, *last) ? nullptr : last;
}

const HeldFrames::Held& StreamDecoder::held_at(std::size_t place) const {
  const std::size_t before = held_.all().size();
  return place < before ? held_.all()[place] : behind_.all()[place - before];
}

std::deque<HeldFrames::Held> StreamDecoder::held_from(std::uint64_t number) const {
  std::deque<HeldFrames::Held> frames;
  for (std::size_t place = std::max(number, released()) - released(); place < held(); ++place) {
    HeldFrames::Held& copy = frames.emplace_back(held_at(place));
    copy.frame.body = copy.body;
    if (place == held_.all().size()) copy.interrupted = deferred_after_interruption_;
  }
  return frames;
}

Instant StreamDecoder::held_arrival(std::uint64_t number) const {
  const std::size_t place = std::max(number, released()) - released();
  return place < held() ? held_at(place).arrival : end_of_time;
}

Result<> StreamDecoder::take_fragment(ByteSpan body, Instant arrival) {
  if (body.size() < 2) return fail(ErrorCode::invalid, "its CFG-3 frame is empty");
  const auto index = load_big<std::uint16_t>(body.data());
  if (index <= 1) {
    fragments_.clear();
  } else if (fragment_count_ == 0 || (index != last_fragment && index != fragment_count_ + 1) ||
             fragments_.size() > fragments_bytes_max) {
    fragment_count_ = 0;
    return fail(ErrorCode::invalid,
                "the fragments of its CFG-3 frame are out of order, or over 4 MiB");
  }
  fragments_.insert(fragments_.end(), body.begin() + 2, body.end());
  fragment_count_ = index == last_fragment ? 0 : index;
  return fragment_count_ == 0 ? take_config(FrameKind::config3, fragments_, arrival) : Result<>();
}

// Only a CFG-3 has every scale and whole names, so it prevails in whichever order they come.
ConfigPtr StreamDecoder::fullest_telling(ConfigPtr config) {
  if (config->kind == FrameKind::config3) {
    const ConfigPtr second = std::exchange(second_, nullptr);
    if (std::exchange(retold_, true) && *retellings_.back().third == *config) return config;
    if (retellings_.size() == retellings_max) retellings_.erase(retellings_.begin());
    retellings_.push_back({config, second && retells(*second, *config) ? second : nullptr});
    return config;
  }
  retold_ = retold_ && retellings_.back().covers(*config);
  if (retold_) {
    retellings_.back().second = config;
    return retellings_.back().third;
  }
  second_ = config;
  const auto covers = [&](const Retelling& each) { return each.covers(*config); };
  const auto expected = std::ranges::find_if(expected_, covers);
  return expected != expected_.end() ? expected->third : config;
}

// A CFG-3 that answers a request must describe the frames that the device's CFG-2 does.
Result<> StreamDecoder::check_answer(const StreamConfig& third) const {
  const ConfigPtr second = deferred_ ? deferred_ : retold_ ? retold() : second_;
  if (!second || describe_same_frames(*second, third)) return {};
  if (deferred_ || (!retold_ && third.data_size() != second->data_size()))
    return fail(ErrorCode::invalid, "its CFG-3 does not describe the same frames as its CFG-2");
  return {};
}

Result<> StreamDecoder::take_config(FrameKind kind, ByteSpan body, Instant arrival) {
  Result<StreamConfig> parsed = parse_config(kind, body, options_.encoding);
  const bool is_answer = kind == FrameKind::config3 && options_.checks;
  if (parsed && is_answer) TRY(check_answer(*parsed));
  if (!parsed) {
    // A bad answer tells of no change in a device that is read by its CFG-2.
    if (!is_answer || (retold_ && !deferred_)) interrupt();
    return fail(std::move(parsed.error()));
  }
  const auto config = std::make_shared<const StreamConfig>(std::move(*parsed));
  if (kind == FrameKind::config2) {
    take_config(config, arrival);
    present_second_ = config;
    if (incomplete_) take_incomplete(std::exchange(incomplete_, nullptr), arrival);
  } else if (needs_config2_ = lacks_a_factor(*config); needs_config2_) {
    take_incomplete(config, arrival);
  } else {
    incomplete_ = nullptr;
    take_config(config, arrival);
  }
  return {};
}

// It waits for the CFG-2 that has its missing factors. A device that repeats it instead has none.
void StreamDecoder::take_incomplete(const ConfigPtr& third, Instant arrival) {
  const auto is_it = [&](const ConfigPtr& other) { return other && *other == *third; };
  const bool is_repeated = is_it(std::exchange(incomplete_, nullptr));
  if (present_second_ && describe_same_frames(*present_second_, *third)) {
    auto whole = std::make_shared<StreamConfig>(*third);
    fill_in_factors(*whole, *present_second_);
    return take_config(whole, arrival);
  }
  if (is_repeated || is_it(last_config())) return take_config(third, arrival);
  if (!in_doubt_) interrupt();
  incomplete_ = third;
  incomplete_arrival_ = arrival;
}

ConfigPtr StreamDecoder::second_of(const StreamConfig& third) const {
  for (const auto* known : {&retellings_, &expected_}) {
    for (const Retelling& each : *known) {
      if (each.second && *each.third == third) return each.second;
    }
  }
  return nullptr;
}

void StreamDecoder::take_config(const ConfigPtr& config, Instant arrival) {
  const FrameKind kind = config->kind;
  checking_ = false;
  if (kind == FrameKind::config2 && defer(config, arrival)) return;
  const ConfigPtr second = deferred_;
  const ConfigPtr told = fullest_telling(config);
  if (second) forget_deferred();
  if (second && retells(*second, *config)) {
    retellings_.back().second = second;
  } else if (second) {
    interrupted_ = true;  // The device has changed between the two, and nothing says where.
  }
  apply(told, arrival);
  if (kind == FrameKind::config3) note_told(arrival);
}

// Only a CFG-3 has the scales, so no frame is read by a CFG-2 that one may be about to follow.
bool StreamDecoder::defer(const ConfigPtr& second, Instant arrival) {
  if (deferred_ && *deferred_ == *second) {
    deferred_was_checked_ = has_frames_behind_deferred();
    // A device that repeats itself has sent all that it sends.
    if (!waits_for_config3()) accept_deferred();
    return deferred_ != nullptr;
  }
  // No CFG-3 can come any more for the one before.
  if (options_.checks && !needs_config3_ && !retold_) accept_deferred();
  if (deferred_) interrupt();
  const bool is_news =
      retold_ ? !retellings_.back().covers(*second) : !second_ || *second_ != *second;
  const bool may_follow = options_.live && (options_.checks || !config_ || !retellings_.empty());
  if (waits_for_config3() ? !is_news && !in_doubt_ : !is_news || !may_follow) return false;
  if (!in_doubt_) drop_held();
  in_doubt_ = true;
  deferred_ = second;
  deferred_arrival_ = arrival;
  deferred_was_checked_ = false;
  deferred_after_interruption_ = std::exchange(interrupted_, false);
  return true;
}

void StreamDecoder::accept_deferred() {
  if (!deferred_) return;
  const bool interrupted = std::exchange(interrupted_, deferred_after_interruption_);
  apply(fullest_telling(std::exchange(deferred_, nullptr)), deferred_arrival_);
  const bool skips_check = deferred_was_checked_ && std::exchange(can_be_checked_, false);
  for (const HeldFrames::Held& held : behind_.take()) take_data(held.frame, held.arrival);
  can_be_checked_ = can_be_checked_ || skips_check;
  interrupted_ = interrupted;
}

void StreamDecoder::forget_deferred() {
  deferred_ = nullptr;
  bool interrupted = deferred_after_interruption_;
  for (const HeldFrames::Held& held : behind_.take())
    dropped_ += held_.add(held.frame, held.arrival, std::exchange(interrupted, false));
  interrupted_ = interrupted_ || interrupted;
}

void StreamDecoder::need_config3() {
  needs_config3_ = true;
  if (config_ && config_->kind == FrameKind::config2 && !deferred_) interrupt();
}

void StreamDecoder::interrupt() {
  if (deferred_ && waits_for_config3()) {
    // If it comes again, it describes the frames that have followed it.
    if (!config_ && held_.all().empty()) former_ = deferred_;
    forget_deferred();
  }
  accept_deferred();
  if (!in_doubt_) drop_held();
  in_doubt_ = interrupted_ = true;
  present_second_ = nullptr;
  checking_ = false;
}

void StreamDecoder::stop_checking() {
  can_be_checked_ = false;
  if (!std::exchange(checking_, false)) return;
  in_doubt_ = false;
  for (const HeldFrames::Held& held : held_.take()) take_data(held.frame, held.arrival);
}

void StreamDecoder::apply(const ConfigPtr& config, Instant arrival) {
  if (!config_ || *config != *config_) {
    // No frame has confirmed the last configuration.
    if (!in_doubt_) retells(*config_, *config) ? release_held() : drop_held();
    change_to(config, arrival);
  } else if (in_doubt_) {
    confirm();
  }
  if (config->kind == FrameKind::config2) note_told(arrival);
  watch_.note_configuration(arrival);
  needs_config3_ = has_scales_of_its_own(*config);
  in_doubt_ = interrupted_ = false;
}

void StreamDecoder::note_told(Instant arrival) {
  told_at_ = arrival;
  listener_.on_confirmed(arrival);
}

// The last configuration has come again. Between two changes there may still have been another,
// since many devices do not count them. In frames of version 1, one change has two edges.
void StreamDecoder::confirm() {
  const std::deque<HeldFrames::Held> frames = held_.take();
  std::size_t edges = 0;
  std::size_t undescribed = 0;
  for (std::size_t place = 0; place < frames.size(); ++place) {
    const HeldFrames::Held& held = frames[place];
    if (held.interrupted) watch_.interrupt();
    if (watch_.follow(held.frame, held.arrival) != Sign::change) continue;
    edges += held.frame.version == 1 ? 1 : 2;
    if (edges > 2) undescribed = place;
  }
  if (interrupted_) watch_.interrupt();
  dropped_ += undescribed;
  for (std::size_t place = undescribed; place < frames.size(); ++place) {
    const HeldFrames::Held& held = frames[place];
    watch_.fits(held.frame) ? give(held.frame, held.arrival) : void(++dropped_);
  }
}

void StreamDecoder::change_to(const ConfigPtr& config, Instant arrival) {
  ChangeWatch watch(config, options_.silence_max, options_.live,
                    options_.checks ? start_delay_max : Duration());
  if (config_) watch.succeed(watch_);
  const ConfigPtr former = std::exchange(former_, nullptr);
  const bool as_before = former && (*former == *config || (retold() && *former == *retold()));
  std::size_t undescribed = 0;
  std::size_t before_break = 0;
  for (std::size_t place = 0; const HeldFrames::Held& held : held_.all()) {
    if (held.interrupted && !as_before) watch.interrupt();
    const Sign sign = watch.follow(held.frame, held.arrival);
    if (sign != Sign::none || held.interrupted) before_break = place;
    if (sign == Sign::change) undescribed = place;
    if (!watch.fits(held.frame)) undescribed = place + 1;
    ++place;
  }
  if (interrupted_ || (as_before && watch.has_lapsed_by(arrival)))
    before_break = held_.all().size();
  if (interrupted_) watch.interrupt();
  const bool spans_break = as_before && before_break > undescribed;
  if (!spans_break) undescribed = std::max(undescribed, before_break);
  if (!watch.note_configuration(arrival)) undescribed = held_.all().size();
  dropped_ += undescribed;
  const std::deque<HeldFrames::Held> frames = held_.take();
  for (std::size_t place = undescribed; place < frames.size(); ++place)
    held_.add(frames[place].frame, frames[place].arrival, false);

  changed_ = config_ ? changed_ || !retells(*config_, *config) : undescribed > 0;
  has_changed_ = has_changed_ || changed_;
  described_from_.reset();
  watch_ = std::move(watch);
  config_ = config;
  listener_.on_config(config_);
  if (spans_break) release_held();
}

void StreamDecoder::take_data(const Frame& frame, Instant arrival) {
  if (deferred_) return void(dropped_ += behind_.add(frame, arrival, false));
  if (!in_doubt_) {
    before_ = watch_;
    const Sign sign = watch_.follow(frame, arrival);
    if (watch_.found_unannounced()) listener_.on_unannounced_change();
    watch_.broke_with_earlier() ? drop_held() : release_held();
    if (sign == Sign::outdated) return void(++dropped_);
    checking_ = sign == Sign::none && options_.checks && watch_.began_afresh();
    if (checking_ && ++checks_in_a_row_ > broken_checks_max) can_be_checked_ = false;
    checking_ = checking_ && can_be_checked_;
    if (sign == Sign::none && !checking_) {
      checks_in_a_row_ = 0;
      return give(frame, arrival);
    }
    in_doubt_ = true;
    present_second_ = nullptr;
    watch_ = before_;
  }
  dropped_ += held_.add(frame, arrival, std::exchange(interrupted_, false));
}

void StreamDecoder::give(const Frame& frame, Instant arrival) {
  if (frame.fraction >= config_->time_base) return void(++mistimed_);
  if (!described_from_) described_from_ = time_of(frame, config_->time_base).time;
  if (changed_ || changed_at_ != SensorTime::min()) {
    const SensorTime time = time_of(frame, config_->time_base).time;
    if (std::exchange(changed_, false)) changed_at_ = time;
    if (time < changed_at_ && time > changed_at_ - reordering_max) return void(++dropped_);
    if (std::chrono::abs(time - changed_at_) > reordering_max) changed_at_ = SensorTime::min();
  }
  const std::vector<bool> outdated = watch_.outdated_in(frame);
  if (outdated.empty()) return listener_.on_data(frame, arrival);
  ++dropped_;
  listener_.on_some_data(frame, arrival, outdated);
}

void StreamDecoder::release_held() {
  if (held_.all().empty()) return;
  for (const HeldFrames::Held& held : held_.take())
    watch_.fits(held.frame) ? give(held.frame, held.arrival) : void(++dropped_);
}

void StreamDecoder::drop_held() { dropped_ += held_.take().size(); }

void StreamDecoder::finish() {
  if (incomplete_ && !options_.live)
    take_config(std::exchange(incomplete_, nullptr), incomplete_arrival_);
  if (!options_.live || !waits_for_config3()) accept_deferred();
  if (!in_doubt_) release_held();
}

std::size_t StreamDecoder::assume_no_change() {
  std::deque<HeldFrames::Held> frames = held_.take();
  ChangeWatch unbroken = watch_;
  const auto announces = [&](const HeldFrames::Held& held) {
    return watch_.follow(held.frame, held.arrival) == Sign::change;
  };
  const auto end = std::ranges::find_if(frames, announces);
  // The parts of a capture may be out of order, and then a change may lie before these.
  const bool may_be_older = (has_changed_ || watch_.has_seen_a_bit()) && described_from_;
  bool interrupted = false;
  std::size_t given = 0;
  std::size_t assumed = 0;
  for (const HeldFrames::Held& held : boost::make_iterator_range(frames.begin(), end)) {
    if (!watch_.fits(held.frame) ||
        (may_be_older && time_of(held.frame, config_->time_base).time < described_from_))
      continue;
    give(held.frame, held.arrival);
    ++given;
    // A clock that jumps and comes back is no break.
    interrupted = interrupted || held.interrupted;
    assumed = interrupted || unbroken.lapses(held.frame, held.arrival) ? assumed + 1 : 0;
    if (assumed == 0) unbroken.follow(held.frame, held.arrival);
  }
  dropped_ += frames.size() - given;
  return assumed;
}

}  // namespace freezeframe::formats::c37
