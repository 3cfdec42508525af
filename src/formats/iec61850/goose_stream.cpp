#include "formats/iec61850/goose_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/bytes.h"
#include "formats/recording.h"

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;
using Kind = Entry::Kind;

// A change that is heard this soon needs no observation.
constexpr Duration fresh_within = 50ms;

// The slower of two redundant networks may deliver a state after its successor.
constexpr Duration overtaken_within = 500ms;
constexpr std::size_t replaced_max = 64;

constexpr Duration observe_again_after = 50ms;

// A longer jump of stNum is a device that has started again.
constexpr std::uint32_t missed_states_max = 1000;

Field field_for(Kind kind) {
  using enum ChannelType;
  constexpr std::array types{boolean, uint16, uint16, int64, float32, float64, text, text};
  return field_of(types.at(static_cast<std::size_t>(kind)), text_size);
}

bool is_of_type(const Entry& entry, const Attribute& attribute) {
  const std::string& type = attribute.type;
  if (type == "BOOLEAN") return entry.kind == Kind::boolean;
  if (type == "Quality") return entry.kind == Kind::quality;
  if (type.starts_with("FLOAT")) return entry.kind == Kind::float32 || entry.kind == Kind::float64;
  if (type.starts_with("INT") || type == "Enum" || type == "Timestamp")
    return entry.kind == Kind::integer;
  return entry.kind != Kind::boolean && entry.kind != Kind::quality;
}

}  // namespace

void GooseStream::describe(const Goose& goose) {
  const std::vector<Channel> before = sensor.channels;
  const ControlBlock* block = begin_description();
  if (block != nullptr && !std::ranges::equal(goose.entries, *block->attributes, is_of_type)) {
    distrust_scl("its data set has other entries than the frames");
    block = nullptr;
  }
  for (std::size_t i = 0; i < goose.entries.size(); ++i) {
    const Kind kind = goose.entries[i].kind;
    Channel channel{fmt::format("value{}", i + 1), field_for(kind)};
    if (kind == Kind::quality) channel.name = fmt::format("quality{}", i + 1);
    if (block != nullptr) {
      const Attribute& attribute = (*block->attributes)[i];
      channel.name = attribute.name;
      channel.unit = attribute.unit;
      if (attribute.type == "INT32") channel.scaling = attribute.scaling;
      if (channel.is_scaled()) channel.field = field_of(ChannelType::int32);
    }
    sensor.channels.push_back(std::move(channel));
  }
  sensor.channels.push_back({"stNum", field_of(ChannelType::int64)});
  make_names_distinct(sensor.channels);
  if (sensor.channels != before) hash_ = 0;  // Its new sensor lacks the state.
  sink->on_described(*this);
}

void GooseStream::take(const Goose& goose, Arrival arrival) {
  expire(arrival);
  longest_lifetime_ = std::max(longest_lifetime_, goose.lifetime);
  if (!described) describe(goose);
  std::uint32_t flags = 0;
  bool is_wholly_bad = goose.needs_commissioning;
  packed_.clear();
  for (std::size_t i = 0; i < sensor.channels.size(); ++i) {
    const Entry entry =
        i < goose.entries.size() ? goose.entries[i] : Entry{Kind::integer, goose.state};
    const auto [type, size] = sensor.channels[i].field;
    std::uint8_t* to = &*packed_.insert(packed_.end(), size, 0);
    if (entry.kind == Kind::octets) {
      boost::algorithm::hex_lower(entry.bytes.begin(), entry.bytes.end(), to);
    } else if (entry.kind == Kind::text) {
      std::ranges::copy(entry.bytes, to);
    } else {
      std::memcpy(to, &entry.number, size);
    }
    if (entry.kind == Kind::quality)
      flags |= flags_of_qualities(static_cast<std::uint32_t>(entry.number));
    if (type == ChannelType::int32 && !std::in_range<std::int32_t>(entry.number))
      is_wholly_bad = true;
  }
  // A bad quality in the device's word would confine the flag to the values of that quality.
  if (is_wholly_bad) flags = (is_partly_bad(flags) ? 0 : flags) | flag::bad_data;

  // A device may start its time again under one stNum.
  const std::uint64_t hash =
      checksum(packed_, static_cast<std::uint64_t>(goose.changed.time_since_epoch().count()));
  if (hash != hash_ && is_outdated(hash, arrival.at)) return void(++repeats);
  expires_ = goose.lifetime > 0s ? arrival.at + goose.lifetime : end_of_time;
  const bool same_flags = std::exchange(flags_, flags) == flags;
  if (hash != hash_) {
    take_change(goose, hash, arrival);
  } else {
    same_flags && !(lacks_record_ && awaits_a_frame_) ? void(++repeats) : observe(arrival);
  }
  known_through_ = std::max(arrival.time(), latest_);
}

void GooseStream::take_change(const Goose& goose, std::uint64_t hash, Arrival arrival) {
  replaced_.emplace_back(std::exchange(hash_, hash), arrival.at);
  const std::uint32_t skipped = goose.state - number_.value_or(goose.state) - 1;
  if (skipped < missed_states_max) missed_states_ += skipped;
  number_ = goose.state;
  values_ = packed_;
  const std::uint32_t flags = flags_ | (goose.unlocked ? flag::unlocked : 0);
  // A device or a capture that has no clock gives a time of zero.
  if (arrival.at == Instant()) return give(goose.changed, arrival.at, flags);
  if (goose.changed == SensorTime()) return observe(arrival);

  const Duration lead = goose.changed - arrival.time();
  if (std::chrono::abs(lead) <= fresh_within) {
    is_disbelieved_ = false;
    if (goose.changed <= latest_) return observe(arrival);
    latest_ = goose.changed;
    lacks_record_ = false;
    return give(goose.changed, arrival.at, flags);
  }
  // Its time stands only if the change can have gone unheard since then.
  const bool is_first = known_through_ == SensorTime::min();
  is_disbelieved_ = is_disbelieved_ || lead > 0s || goose.changed <= known_through_ ||
                    !(is_first || goose.is_repeated);
  if (is_disbelieved_) {
    clock_lead_ = lead;
  } else if (!is_first) {
    give(goose.changed, arrival.at, flags);
  } else if (std::uint8_t* to = sink->add_hearsay(goose.changed, arrival.at, flags)) {
    std::ranges::copy(values_, to);
  }
  observe(arrival);
}

bool GooseStream::is_outdated(std::uint64_t hash, Instant arrival) {
  while (!replaced_.empty() && (hash_ == 0 || replaced_.size() > replaced_max ||
                                arrival - replaced_.front().second > overtaken_within))
    replaced_.pop_front();
  return std::ranges::any_of(replaced_, [&](const auto& each) { return each.first == hash; });
}

void GooseStream::tick(Arrival now) {
  expire(now);
  if (awaits_a_frame_ && (flags_ & status::silent) == 0) return;
  if (lacks_record_ && now.at >= observed_at_ + observe_again_after) observe(now);
}

void GooseStream::follow_clock(Arrival now) {
  port->leap.follow(now.time(), now.lead);
  const Duration step = now.lead - std::exchange(lead_, now.lead);
  if (std::exchange(midnight_, port->leap.midnight()) == port->leap.midnight() || step > -500ms)
    return;
  for (SensorTime* time : {&latest_, &known_through_}) {
    if (*time != SensorTime::min()) *time -= 1s;
  }
}

void GooseStream::expire(Arrival now) {
  follow_clock(now);
  if (now.at <= expires_) return;
  flags_ |= flag::bad_data | status::silent;
  observe({std::exchange(expires_, end_of_time), now.lead});
}

void GooseStream::observe(Arrival when) {
  latest_ = std::max(when.time(), latest_ + 1ns);
  observed_at_ = when.at;
  lacks_record_ = false;
  give(latest_, when.at, flags_ | status::observed);
}

void GooseStream::give(SensorTime time, Instant arrival, std::uint32_t flags) {
  flags |= port->leap.place(time, lead_);
  if (std::uint8_t* to = sink->add(time, arrival, flags)) std::ranges::copy(values_, to);
}

}  // namespace freezeframe::formats::iec61850
