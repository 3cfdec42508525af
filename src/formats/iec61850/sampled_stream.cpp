#include "formats/iec61850/sampled_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>

#include "base/bytes.h"
#include "formats/recording.h"
#include "text/time_text.h"

namespace freezeframe::formats::iec61850 {
namespace {

using boost::endian::load_big_u32;
using namespace std::chrono_literals;

// Three seconds of 200 merging units.
constexpr std::size_t held_bytes_max = 336 << 20;
constexpr Duration held_for_max = 3s;

// An unusual rate shows at the second wrap of the count.
constexpr Duration proof_wait_max = 2100ms;
constexpr Duration doubt_lasts = 100ms;  // It outlasts jitter.
constexpr Duration restart_min = 500ms;

// A path may take this long to catch up.
constexpr Duration second_awaited_max = 10s;

// A stray frame makes no sensor.
constexpr std::size_t first_samples = 3;

// Near half a second, jitter would put neighbouring samples in different seconds. So a stream keeps
// to its choice until it is this far off.
constexpr Duration delay_max = 600ms;

// Two frames that are no more samples apart than this have no loss between them that matters.
constexpr std::uint32_t count_step_max = 16;

constexpr std::uint32_t word_size = 4;

// Nearly every unit sends this, and the compiler unrolls what it knows.
struct EightPairs {
  static constexpr std::array<std::uint32_t, 8> values_at{0, 8, 16, 24, 32, 40, 48, 56};
  static constexpr std::array<std::uint32_t, 8> qualities_at{4, 12, 20, 28, 36, 44, 52, 60};
};

std::uint32_t any_quality_in(const std::uint8_t* data, const auto& qualities_at) {
  std::uint32_t any = 0;
#pragma GCC unroll 8
  for (const std::uint32_t at : qualities_at) any |= load_big_u32(data + at);
  return any;
}

void copy_values(const std::uint8_t* data, const auto& values_at, const auto& qualities_at,
                 std::uint8_t* to) {
#pragma GCC unroll 8
  for (const std::uint32_t at : values_at)
    store(std::exchange(to, to + 4), load_big_u32(data + at));
#pragma GCC unroll 8
  for (const std::uint32_t at : qualities_at)
    store(std::exchange(to, to + 2), static_cast<std::uint16_t>(load_big_u32(data + at)));
}

// Without SCL a sample is taken for pairs of a count and its quality. Only 9-2LE's have a meaning.
std::vector<Attribute> usual_attributes(std::size_t size, bool may_be_light_edition) {
  constexpr std::array names{"Ia", "Ib", "Ic", "In", "Va", "Vb", "Vc", "Vn"};
  std::vector<Attribute> attributes;
  const std::size_t pairs = size / word_size / 2;
  for (std::size_t i = 0; i < pairs; ++i) {
    Attribute value{fmt::format("value{}", i + 1), "INT32"};
    if (may_be_light_edition && pairs == names.size())
      value = {names[i], "INT32", i < 4 ? "A" : "V", {i < 4 ? 0.001 : 0.01}};
    attributes.push_back(value);
    attributes.push_back({value.name + ".q", "Quality"});
  }
  return attributes;
}

}  // namespace

void SampledStream::take(const Sample& sample, Arrival arrival, const Port& came_by) {
  Held taken{.count = sample.count,
             .synch = sample.synch,
             .arrival = arrival,
             .network = came_by.options.is_capture ? 0 : static_cast<std::uint32_t>(came_by.number),
             .refreshed = sample.refreshed};
  Network& network = network_of(taken);
  const std::uint32_t step = sample.count - std::exchange(network.last_count, sample.count);
  if (sample.refreshed != refreshed_) {
    follow_clock(
        sample, arrival,
        std::min(step, sample.count) <= count_step_max && arrival.at <= last_taken_ + doubt_lasts);
  }
  taken.lead = lead_;
  doubts_rate_ = doubts_rate_ || arrival.at > last_taken_ + restart_min;
  last_taken_ = arrival.at;
  own_rate_ = sample.rate;
  own_rate_unit_ = sample.rate_unit;
  const std::uint32_t seen = network.finder.take({sample.count, arrival.at});
  if (seen != 0) [[unlikely]]
    on_rate_seen(seen, arrival);
  const bool is_running = described && !doubts_rate_;
  if (is_running && sample.count < rate_) [[likely]]
    return give(taken, sample.data);
  hold(taken, sample.data);  // The next wrap shows whether a count past the rate was a stray.
  if (is_running) return;
  if (!rate_was_seen_ && !described) rate_ = stated_rate();
  if (rate_ != 0 && frames >= first_samples && may_go_by_rate()) release_held();
}

SampledStream::Network& SampledStream::network_of(const Held& sample) {
  for (Network& network : networks_) {
    if (network.number == sample.network) [[likely]]
      return network;
  }
  return add_network(sample.network);
}

// It is apart so that its large frame is not set up for each sample.
[[gnu::noinline]] SampledStream::Network& SampledStream::add_network(std::uint32_t number) {
  return networks_.emplace_back(Network{number});
}

// Only a refrTm that has just been renewed tells the time of its arrival. After a loss it may have
// been renewed in any of the lost frames.
void SampledStream::follow_clock(const Sample& sample, Arrival arrival, bool follows_on) {
  const SensorTime before = std::exchange(refreshed_, sample.refreshed);
  if (before == SensorTime() || refreshed_ == SensorTime() || sample.synch != 2)
    return lead_.reset();
  if (refreshed_ > before) renewed_every_ = std::min(renewed_every_, refreshed_ - before);
  if (!follows_on && renewed_every_ > doubt_lasts) return;
  // The two clocks need not take a leap second at one moment.
  if (lead_ && std::chrono::abs(refreshed_ - arrival.time() - *lead_) > 500ms &&
      LeapSecond::midnight_near(arrival.time()))
    return;
  stated_lead_ = refreshed_ - arrival.time();
  lead_ = believes_stated_lead() ? stated_lead_ : std::nullopt;
  if (lead_ || !trouble.empty() || std::chrono::abs(*stated_lead_) < 500ms) return;
  trouble = fmt::format(
      "its refrTm is {} from its arrival, which gives each sample's second instead",
      describe_duration(std::chrono::round<std::chrono::seconds>(std::chrono::abs(*stated_lead_))));
}

bool SampledStream::believes_stated_lead() const {
  return stated_lead_ &&
         (port->options.is_capture ? port->options.has_unchecked_clock
                                   : std::chrono::abs(*stated_lead_) <= stated_lead_max);
}

void SampledStream::on_rate_seen(std::uint32_t seen, Arrival arrival) {
  if (seen != rate_) restart_seconds();
  if (seen != rate_ && unproven_ > 0)
    sink->on_mistimed(unproven_, unproven_from_ - delay_max,
                      arrival.time() + lead_.value_or(0s) + delay_max);
  described = std::exchange(rate_, seen) == seen && described;
  rate_was_seen_ = true;
  is_guessed_ = false;
  if ((!described || doubts_rate_) && frames >= first_samples) release_held();
  doubts_rate_ = false;
  unproven_ = 0;
}

// A rate that is only stated, or is from before a silence, may be false. A capture waits for the
// count to show it. Live samples would then be late, so they wait only if their arrivals belie it.
bool SampledStream::may_go_by_rate() {
  if (!doubts_rate_ || held_.empty() || held_bytes_ >= held_bytes_max / 2) return true;
  const Held& last = held_.back();
  if (last.arrival.at - held_.front().arrival.at > proof_wait_max) {
    if (port->options.is_capture) guess_rate();
    return rate_ != 0;
  }
  if (port->options.is_capture) return false;
  if (last.count >= rate_ ||
      (last.synch != 0 &&
       suggests_another_rate(rate_, last.count, last.arrival.time() + lead_.value_or(0s))))
    doubted_until_ = last.arrival.at + doubt_lasts;
  return last.arrival.at > doubted_until_;
}

std::uint32_t SampledStream::stated_rate() const {
  double rate = own_rate_unit_ == 1 ? own_rate_ : 0;
  if (const ControlBlock* block = find_block(destination).block;
      rate == 0 && block != nullptr && block->revision == identity.revision) {
    const double hertz =
        block->nominal_hertz > 0 ? block->nominal_hertz : port->options.nominal_hertz;
    rate = block->samples_a_second + std::round(block->samples_a_cycle * hertz);
  }
  return rate >= 1 && rate <= sample_rate_max ? static_cast<std::uint32_t>(rate)
                                              : port->options.rate;
}

void SampledStream::describe() {
  const ControlBlock* block = begin_description();
  if (block != nullptr && !name_channels(*block->attributes)) {
    distrust_scl(
        fmt::format("its data set is not {} bytes of INT32, FLOAT32 and Quality", identity.shape));
    block = nullptr;
  }
  if (block == nullptr && !name_channels(usual_attributes(identity.shape, trouble.empty()))) {
    trouble =
        fmt::format("its samples of {} bytes cannot be read without an SCL file that fits them",
                    identity.shape);
    return sensor.channels.clear();
  }
  sensor.timing.rate = rate_;
  if (!port->options.is_capture) strays_.restart(rate_);
  const double in_a_cycle = own_rate_unit_ == 0 && own_rate_ != 0 ? own_rate_
                            : block != nullptr                    ? block->samples_a_cycle
                                                                  : 0;
  const double cycles = in_a_cycle > 0 ? rate_ / in_a_cycle : 0;
  for (const double hertz :
       {cycles == 50 || cycles == 60 ? cycles : 0, block != nullptr ? block->nominal_hertz : 0,
        port->options.nominal_hertz, usual_hertz_at(rate_)}) {
    if (sensor.installation.nominal_hertz == 0) sensor.installation.nominal_hertz = hertz;
  }
  sink->on_described(*this);
}

// The values come first, and then the quality words. False if they do not fit its samples.
bool SampledStream::name_channels(const std::vector<Attribute>& attributes) {
  std::vector<Channel> qualities;
  sensor.channels.clear();
  values_at_.clear();
  qualities_at_.clear();
  for (std::uint32_t at = 0; const auto& [name, type, unit, scaling] : attributes) {
    const std::string stem = name.substr(0, name.rfind(".instMag."));
    if (type == "Quality") {
      qualities.push_back({name, field_of(ChannelType::uint16)});
    } else if (type == "INT32") {
      sensor.channels.push_back(
          {.name = stem, .field = field_of(ChannelType::int32), .unit = unit, .scaling = scaling});
    } else if (type == "FLOAT32") {
      sensor.channels.push_back({stem, field_of(ChannelType::float32), unit});
    } else {
      return false;
    }
    (type == "Quality" ? qualities_at_ : values_at_).push_back(std::exchange(at, at + word_size));
  }
  is_eight_pairs_ = std::ranges::equal(values_at_, EightPairs::values_at) &&
                    std::ranges::equal(qualities_at_, EightPairs::qualities_at);
  sensor.channels.insert(sensor.channels.end(), qualities.begin(), qualities.end());
  make_names_distinct(sensor.channels);
  return !attributes.empty() && attributes.size() * word_size == identity.shape;
}

void SampledStream::hold(const Held& sample, ByteSpan data) {
  if (held_bytes_ >= held_bytes_max) return void(++port->dropped);
  held_bytes_ += sizeof(Held) + data.size();
  held_.push_back(sample);
  held_data_.insert(held_data_.end(), data.begin(), data.end());
}

void SampledStream::release_held() {
  if (!described) describe();
  doubts_rate_ = false;
  release_inherited();
  held_in_vain_ = false;
  for (std::size_t i = 0; i < held_.size(); ++i) {
    held_[i].count < rate_
        ? give(held_[i], ByteSpan(held_data_).subspan(i * identity.shape, identity.shape))
        : void(++port->dropped);
  }
  forget_held();
}

void SampledStream::drop_held() {
  if (doubts_rate_ && rate_ != 0 && frames >= first_samples) guess_rate();
  if (held_.empty()) return;
  port->dropped += held_.size();
  held_in_vain_ = true;
  drop_inherited();
  if (rate_ == 0)
    trouble =
        "its rate is not known, since its smpCnt has not been seen to start again each second";
  forget_held();
}

void SampledStream::forget_held() {
  held_bytes_ -= held_.size() * sizeof(Held) + held_data_.size();
  held_ = std::vector<Held>();
  held_data_ = Bytes();
  copied_ = 0;
}

void SampledStream::tick(Arrival now) {
  for (Network& network : networks_) {
    const std::vector<Held>& unplaced = network.unplaced;
    if (!unplaced.empty() && (now.at > unplaced.front().arrival.at + second_awaited_max ||
                              now.at > unplaced.back().arrival.at + held_for_max)) {
      network.stall.give_up();
      give_placed(network);
    }
  }
  if (!held_.empty() && now.at - held_.front().arrival.at > held_for_max) drop_held();
}

bool SampledStream::guess_rate() {
  if ((described && !doubts_rate_) || held_.empty()) return is_guessed_;
  const Counted first{held_.front().count, held_.front().arrival.at};
  // A wrap whose samples are lost shows no rate, and no pace can be taken across it.
  const auto wrap = std::ranges::adjacent_find(held_, [](const Held& one, const Held& next) {
    const Duration pause = next.arrival.at - one.arrival.at;
    return next.count < one.count / 2 || pause > (next.count < one.count ? doubt_lasts : 1s);
  });
  const Held& end = wrap != held_.end() && rate_ != 0 ? *wrap : held_.back();
  const Counted last{end.count, end.arrival.at};
  const bool is_open = rate_ == 0 || belies(rate_, first, last);
  const bool is_guess = is_open && (!port->options.is_capture || port->options.rate <= last.count);
  if (is_open) {
    const std::uint32_t rate = is_guess ? rate_by_pace(first, last) : port->options.rate;
    if (rate != rate_) restart_seconds();
    described = std::exchange(rate_, rate) == rate && described;
  }
  if (rate_ != 0) release_held();
  return is_guessed_ = is_guessed_ || (is_guess && rate_ != 0);
}

SensorTime SampledStream::time_of(std::uint32_t count, Arrival arrival) {
  const Duration within((std::int64_t{count} * 1'000'000'000 + rate_ / 2) / rate_);
  SensorTime time =
      std::chrono::floor<std::chrono::seconds>(arrival.time() - within + 500ms) + within;
  const Duration delay = arrival.time() - time;
  if (std::chrono::abs(delay - delay_) > 2 * (1s - delay_max) &&
      1s - std::chrono::abs(delay) < delay_max) [[unlikely]]
    time += delay > 0s ? 1s : -1s;
  delay_ = arrival.time() - time;
  return time;
}

std::optional<SensorTime> SampledStream::stated_time_of(const Held& sample, SensorTime nearest) {
  if (sample.synch != 2) return std::nullopt;
  const bool is_believed =
      port->options.is_capture
          ? port->options.has_unchecked_clock
          : std::chrono::abs(sample.refreshed - sample.arrival.time()) <= stated_lead_max;
  if (!is_believed) return std::nullopt;
  const Duration lead = sample.lead.value_or(lead_.value_or(0s));
  nearest += std::chrono::round<std::chrono::seconds>(sample.arrival.time() + lead - nearest);
  return network_of(sample).stated.time_of({sample.refreshed, renewed_every_, nearest});
}

// True if it was one.
[[gnu::always_inline]] inline bool SampledStream::take_stray(Network& network, const Held& sample,
                                                             ByteSpan data, SensorTime nearest) {
  using enum StraySamples::Finding::Kind;
  const auto front = network.stall.front(sample.arrival.lead);
  if (!front || sample.synch != 2) return false;
  const auto [kind, time] =
      strays_.judge({sample.count, nearest, sample.arrival.time(), data}, *front);
  if (strays_.has_lookalike()) [[unlikely]]
    doubt_seconds(nearest - 1s, nearest);
  if (kind == in_order) [[likely]]
    return false;
  if (kind == rival) doubt_seconds(time - 1s, front->time);
  kind == repeat ? void(++repeats) : record(sample, data, {time, kind == placed});
  return true;
}

// While a doubt goes on, each span is twice as long as the last, so that few are told.
void SampledStream::doubt_seconds(SensorTime from, SensorTime to) {
  if (from >= doubted_from_ && to <= doubted_to_) return;
  const bool goes_on = from >= doubted_from_ && from <= doubted_to_;
  doubted_to_ = to + (goes_on ? std::min<Duration>(doubted_to_ - doubted_from_, 1min) : 0s);
  if (!goes_on) doubted_from_ = from;
  sink->on_seconds_in_doubt(doubted_from_, doubted_to_);
}

void SampledStream::give(const Held& sample, ByteSpan data) {
  if (sensor.channels.empty()) return void(++port->dropped);
  // A capture's arrivals are by no steady clock, so they show no delay. And in a leap second refrTm
  // repeats a second or skips one. Both go by arrivals, and by the last lead that refrTm has shown.
  const bool is_near_leap = lead_ && LeapSecond::midnight_near(sample.arrival.time());
  const bool goes_by_lead = port->options.is_capture || is_near_leap;
  Arrival by_its_clock = sample.arrival;
  if (goes_by_lead && sample.synch == 2)
    by_its_clock.lead += sample.lead.value_or(lead_.value_or(0s));
  const SensorTime nearest = time_of(sample.count, by_its_clock);
  Network& network = network_of(sample);
  const auto record_as_stated = [&](SensorTime time) {
    network.stall.restart();
    if (!network.unplaced.empty()) restart_seconds();
    record(sample, data, {time}, true);
  };
  if (sample.refreshed != SensorTime() && !is_near_leap) {
    if (const auto stated = stated_time_of(sample, nearest)) return record_as_stated(*stated);
  }
  if (goes_by_lead) return record_as_stated(nearest);
  if (take_stray(network, sample, data, nearest)) [[unlikely]]
    return;
  Stall& stall = network.stall;
  stall.take({nearest, sample.arrival, sample.synch == 2, sample.bounds}, Duration(1s) / rate_);
  if (const auto from = std::exchange(stall.misplaced_from, std::nullopt)) [[unlikely]]
    sink->on_seconds_in_doubt(*from, nearest + 1s);
  if (network.unplaced.empty() && !stall.placed.empty()) [[likely]] {
    if (networks_.size() > 1) note_brought(network, sample, stall.placed.front());
    record(sample, data, stall.placed.front());
    return stall.placed.clear();
  }
  held_bytes_ += sizeof(Held) + data.size();
  Held& waiting = network.unplaced.emplace_back(sample);
  waiting.rate = rate_;
  waiting.bounds = stall.bounds();
  network.data.insert(network.data.end(), data.begin(), data.end());
  if (held_bytes_ >= held_bytes_max / 2) stall.give_up();
  give_placed(network);
}

void SampledStream::restart_seconds() {
  for (Network& network : networks_) {
    network.stall.restart();
    give_placed(network);
    network.heard_from = network.whole_from = network.latest = {};
  }
}

// One whose second is not known could fill none of this network's losses.
bool SampledStream::Network::has_brought(const Held& sample, Stall::Placed placed) const {
  if (std::chrono::abs(sample.arrival.lead - lead) >= restart_min || placed.time > latest)
    return false;
  return placed.time >= whole_from || (!placed.is_known && placed.time >= heard_from &&
                                       latest >= sample.arrival.time() - restart_min);
}

// While they waited, the other network may have brought the same.
void SampledStream::give_placed(Network& network) {
  const std::vector<Stall::Placed> placed = std::exchange(network.stall.placed, {});
  for (std::size_t i = 0; i < placed.size(); ++i) {
    const Held& sample = network.unplaced[i];
    const auto has_brought_it = [&](const Network& other) {
      return &other != &network && other.has_brought(sample, placed[i]);
    };
    note_brought(network, sample, placed[i]);
    if (std::ranges::any_of(networks_, has_brought_it)) {
      ++repeats;
    } else {
      record(sample, ByteSpan(network.data).subspan(i * identity.shape, identity.shape), placed[i]);
    }
  }
  forget_unplaced(network, placed.size());
}

void SampledStream::forget_unplaced(Network& network, std::size_t count) {
  if (count == 0) return;
  const auto samples = std::span(network.unplaced).subspan(count);
  const auto data = std::span(network.data).subspan(count * identity.shape);
  held_bytes_ -= count * (sizeof(Held) + identity.shape);
  network.unplaced = std::vector<Held>(samples.begin(), samples.end());
  network.data = Bytes(data.begin(), data.end());
  network.copied -= std::min(network.copied, count);
}

void SampledStream::note_brought(Network& network, const Held& sample, Stall::Placed placed) const {
  if (!placed.is_known) return;
  const Duration step = placed.time - network.latest;
  if (step <= 0s || step > Duration(1500ms) / rate_) network.whole_from = placed.time;
  if (std::chrono::abs(step) > restart_min) network.heard_from = placed.time;
  network.latest = placed.time;
  network.lead = sample.arrival.lead;
}

void SampledStream::record(const Held& sample, ByteSpan data, Stall::Placed placed,
                           bool is_stated) {
  if (sensor.channels.empty()) return void(++port->dropped);
  SensorTime time = placed.time;
  const std::uint32_t leap = port->leap.place(time, sample.arrival.lead);
  const std::uint64_t hash = StraySamples::hash_of(time, data) + leap;
  __builtin_prefetch(&recent_[(sample.count + 8) % recent_.size()], 1);
  if (std::exchange(recent_[sample.count % recent_.size()], hash) == hash) return void(++repeats);
  if (!is_stated && placed.is_known) strays_.note(sample.count, time, hash);
  using enum Basis::Kind;
  const bool was_held_up = sample.arrival.time() - placed.time > delay_max;
  basis_ = {is_stated ? stated : was_held_up ? held_up : nearest, sample.arrival.lead};

  if (unproven_++ == 0) unproven_from_ = time;
  const std::uint32_t any_quality = is_eight_pairs_
                                        ? any_quality_in(data.data(), EightPairs::qualities_at)
                                        : any_quality_in(data.data(), qualities_at_);
  // With no quality's bits, every channel is bad.
  std::uint32_t flags = (placed.is_known ? flags_of_qualities(any_quality) : flag::bad_data) | leap;
  if (std::exchange(knew_second_, placed.is_known) && !placed.is_known)
    sink->on_second_unknown(time);
  if (sample.synch != 2)
    flags |= flag::unlocked | (sample.synch == 0 ? status::no_clock : status::local_clock);
  std::uint8_t* to = sink->add(time, sample.arrival.at, flags);
  if (to == nullptr) return;
  is_eight_pairs_ ? copy_values(data.data(), EightPairs::values_at, EightPairs::qualities_at, to)
                  : copy_values(data.data(), values_at_, qualities_at_, to);
}

}  // namespace freezeframe::formats::iec61850
