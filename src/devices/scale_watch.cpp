#include "devices/scale_watch.h"

#include <algorithm>
#include <utility>

#include "devices/config_mark.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {
namespace {

// A greater difference between one frame's time and its arrival is a wild time, and not its path.
constexpr Duration path_delay_max = std::chrono::minutes(1);
constexpr Duration lead_max = std::chrono::seconds(1);

bool is_up(const c37::Frame& frame, std::size_t offset) {
  return (c37::load_big<std::uint16_t>(&frame.body[offset]) & c37::stat::config_changing) != 0;
}

bool has_changed_twice(const c37::Pmu& former, const c37::Pmu& next) {
  return changes_between(former.change_count, next.change_count) > 1;
}

bool is_same_pmu(const c37::Pmu& one, const c37::Pmu& other) {
  return one.id == other.id && one.station == other.station;
}

// Two counted changes may have been from one scale to another, and back.
bool may_be_read_otherwise(const c37::Pmu& former, c37::Pmu next) {
  if (has_changed_twice(former, next)) return true;
  next.change_count = former.change_count;
  return former != next;
}

// Whether a channel that both lists have is read otherwise by one of them.
template <class Channel, class Factors>
bool rescales_any(const std::vector<Channel>& former, const std::vector<Channel>& next,
                  Factors factors) {
  return std::ranges::any_of(former, [&](const Channel& channel) {
    const auto is_it = [&](const Channel& other) { return other.name == channel.name; };
    const auto is_alike = [&](const Channel& other) {
      return is_it(other) && factors(other) == factors(channel);
    };
    return std::ranges::any_of(next, is_it) && std::ranges::none_of(next, is_alike);
  });
}

// A PMU's new size shows where one change was, but another may have come before that.
bool may_have_changed_before_resizing(const c37::Pmu& former, const c37::Pmu& next) {
  const auto of_phasor = [](const auto& each) { return std::pair(each.scale, each.angle_offset); };
  const auto of_analog = [](const auto& each) { return std::pair(each.scale, each.offset); };
  return has_changed_twice(former, next) ||
         (former.float_phasors == next.float_phasors &&
          rescales_any(former.phasors, next.phasors, of_phasor)) ||
         (former.float_analogs == next.float_analogs &&
          rescales_any(former.analogs, next.analogs, of_analog));
}

}  // namespace

void ScaleWatch::resume(c37::ConfigPtr config, DoubtedSpan unconfirmed) {
  start(std::move(config));
  confirmed_at_ = unconfirmed.from;
  last_arrival_ = unconfirmed.to;
}

void ScaleWatch::start(c37::ConfigPtr config) {
  config_ = std::move(config);
  bits_.clear();
  for (std::size_t offset = 0; const c37::Pmu& pmu : config_->pmus)
    bits_.push_back({.offset = std::exchange(offset, offset + pmu.data_size())});
}

void ScaleWatch::confirm(const c37::ConfigPtr& config, Instant at) {
  next_confirmed_at_ = at;
  if (config != config_ && (!config_ || *config != *config_)) return;
  confirmed_at_ = at;
  ++judgements_;
  earlier_delay_ = std::exchange(greatest_delay_, Duration());
}

void ScaleWatch::follow(const c37::ConfigPtr& config, const c37::Frame& frame, Instant arrival,
                        Duration delay) {
  if (config != config_) [[unlikely]] {
    start(config);
    confirmed_at_ = next_confirmed_at_;
    ++judgements_;
  }
  version_ = frame.version;
  last_arrival_ = arrival;
  last_delay_ = delay;
  greatest_delay_ = std::max(greatest_delay_, delay);
  is_announcing_ = false;
  for (Bit& bit : bits_) {
    if (is_up(frame, bit.offset)) [[unlikely]] {
      bit.up_since = bit.up_since.value_or(arrival);
      is_announcing_ = is_announcing_ || announces(bit);
    } else {
      bit.up_since.reset();
      bit.seen_down = true;
    }
  }
}

// A bit that never falls announces nothing.
bool ScaleWatch::announces(const Bit& bit) const {
  return bit.up_since && last_arrival_ - *bit.up_since <= c37::announcement + c37::reordering_max;
}

std::optional<DoubtedSpan> ScaleWatch::unconfirmed() const {
  if (last_arrival_ < confirmed_at_) return std::nullopt;
  const Duration usual = std::min(std::max(greatest_delay_, earlier_delay_), path_delay_max);
  return DoubtedSpan{confirmed_at_ - std::max(usual, last_delay_),
                     last_arrival_ + std::clamp(-last_delay_, Duration(), lead_max)};
}

// A PMU that is announcing a change has not made it yet.
std::vector<std::size_t> ScaleWatch::left_unconfirmed() const {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; unconfirmed() && place < bits_.size(); ++place) {
    if (!announces(bits_[place])) places.push_back(place);
  }
  return places;
}

void ScaleWatch::note_judged() {
  last_arrival_ = beginning_of_time;
  ++judgements_;
}

std::vector<std::size_t> ScaleWatch::misread_before(const c37::StreamConfig& next,
                                                    const c37::Frame* frame) const {
  if ((!unconfirmed() && !is_shared_) || retells(*config_, next)) return {};
  // Frames of the same size would have been read place by place, whatever now lies there.
  const bool is_by_place = config_->data_size() == next.data_size();
  std::vector<std::size_t> places;
  for (std::size_t place = 0; place < config_->pmus.size(); ++place) {
    const c37::Pmu& former = config_->pmus[place];
    const auto is_unchanged = [&](const c37::Pmu& pmu) {
      return config_->time_base == next.time_base && !may_be_read_otherwise(former, pmu);
    };
    // If the PMU is no longer sent, nothing vouches for its last values.
    const auto vouches = [&](const c37::Pmu& pmu) {
      if (!is_same_pmu(pmu, former)) return false;
      return pmu.data_size() == former.data_size() ? is_unchanged(pmu)
                                                   : !may_have_changed_before_resizing(former, pmu);
    };
    const bool has_changed = is_by_place
                                 ? place >= next.pmus.size() || !is_unchanged(next.pmus[place])
                                 : std::ranges::none_of(next.pmus, vouches);
    // In version 1, a bit that has been up from the start may tell of the change before. And an
    // answer that was asked for before the bit rose may tell of an earlier one.
    const Bit& bit = bits_[place];
    const bool was_announced =
        announces(bit) && (version_ > 1 || bit.seen_down) && bit.up_since <= next_confirmed_at_;
    const bool rises = is_by_place && frame != nullptr && bit.seen_down && !bit.up_since &&
                       is_up(*frame, bit.offset);
    const bool has_more_changes = std::ranges::any_of(next.pmus, [&](const c37::Pmu& pmu) {
      return is_same_pmu(pmu, former) && has_changed_twice(former, pmu);
    });
    if (has_changed && (has_more_changes || (!was_announced && !rises))) places.push_back(place);
  }
  return places;
}

}  // namespace freezeframe::devices
