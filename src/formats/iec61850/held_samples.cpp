// How samples that wait for their rate or their second pass from one listener to the next.
#include <algorithm>
#include <iterator>

#include "formats/iec61850/sampled_stream.h"

namespace freezeframe::formats::iec61850 {
namespace {

using namespace std::chrono_literals;

// Fewer are strays.
constexpr std::size_t copied_min = 3;

// A count that has nothing to do with the second seldom seems to be this prompt.
constexpr Duration prompt_within = 50ms;

std::uint32_t rate_of(const HeldSamples& copy) {
  std::vector<Counted> counted;
  counted.reserve(copy.samples.size());
  for (const HeldSample& each : copy.samples) counted.push_back({each.count, each.arrival.at});
  return rate_by_promptest(counted);
}

}  // namespace

Instant SampledStream::held_from() const {
  Instant from = held_.empty() ? end_of_time : held_.front().arrival.at;
  for (const HeldSamples& copy : inherited_) from = std::min(from, copy.samples.front().arrival.at);
  return from;
}

Instant SampledStream::uncopied_from() const {
  Instant from = copied_ < held_.size() ? held_[copied_].arrival.at : end_of_time;
  for (const Network& each : networks_) {
    if (each.copied < each.unplaced.size())
      from = std::min(from, each.unplaced[each.copied].arrival.at);
  }
  return from;
}

std::optional<HeldSamples> SampledStream::copy_held(Instant arrived_by) {
  HeldSamples copy{identity, id, own_rate_, own_rate_unit_, {}, {}, destination};
  const auto add = [&](std::span<const Held> samples, ByteSpan data, std::size_t& copied) {
    if (samples.empty() || samples.front().arrival.at > arrived_by) return;
    std::ranges::copy(samples.subspan(copied), std::back_inserter(copy.samples));
    std::ranges::copy(data.subspan(copied * identity.shape), std::back_inserter(copy.data));
    copied = samples.size();
  };
  for (Network& each : networks_) add(each.unplaced, each.data, each.copied);
  if (!held_in_vain_ && held_.size() >= copied_min) add(held_, held_data_, copied_);
  return copy.samples.empty() ? std::nullopt : std::optional(std::move(copy));
}

std::size_t SampledStream::copied() const {
  std::size_t count = copied_;
  for (const Network& each : networks_) count += each.copied;
  for (const HeldSamples& copy : inherited_) count += copy.samples.size();
  return count;
}

void SampledStream::leave_copied() {
  inherited_.clear();
  if (copied_ == held_.size()) forget_held();
  for (Network& each : networks_) {
    if (each.copied < each.unplaced.size()) continue;
    forget_unplaced(each, each.unplaced.size());
    each.stall = Stall();
  }
}

void SampledStream::inherit(HeldSamples copy) {
  inherited_.push_back(std::move(copy));
  if (described && held_.empty()) release_inherited();
}

// The unit may have been given another rate in between.
void SampledStream::release_inherited() {
  for (const HeldSamples& copy : std::exchange(inherited_, {})) {
    const std::uint32_t shown = rate_of(copy);
    sink->on_break();
    for (std::size_t i = 0; i < copy.samples.size(); ++i) {
      // A queue gives any pace to those that waited for their second.
      const std::uint32_t own = copy.samples[i].rate;
      copy.samples[i].count < rate_ && (own == rate_ || shown == rate_ || (own == 0 && shown == 0))
          ? give(copy.samples[i], ByteSpan(copy.data).subspan(i * identity.shape, identity.shape))
          : void(++port->dropped);
    }
    sink->on_break();
  }
}

void SampledStream::drop_inherited() {
  for (const HeldSamples& copy : std::exchange(inherited_, {}))
    port->dropped += copy.samples.size();
}

// A unit that is not heard again never shows its rate. If the last listener did not know it either,
// its pace will do if it had a clock, and the times that follow are those at which its samples
// came.
void SampledStream::finish() {
  if (frames == 0 && !inherited_.empty()) {
    const HeldSamples& copy = inherited_.front();
    const std::uint32_t known = copy.samples.front().rate;
    std::tie(rate_, own_rate_, own_rate_unit_) =
        std::tuple(known != 0 ? known : rate_of(copy), copy.own_rate, copy.own_rate_unit);
    const auto fits = [this](const Held& each) { return each.count < rate_ && each.synch != 0; };
    const auto is_prompt = [this](const Held& each) {
      return std::chrono::abs(each.arrival.time() - time_of(each.count, each.arrival)) <
             prompt_within;
    };
    if (known != 0 ||
        (std::ranges::all_of(copy.samples, fits) && std::ranges::any_of(copy.samples, is_prompt)))
      release_held();
  }
  drop_inherited();
  drop_held();
  restart_seconds();
}

}  // namespace freezeframe::formats::iec61850
