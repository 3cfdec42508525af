// How samples that wait for their stream's rate pass from one listener to the next.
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
  return copied_ < held_.size() ? held_[copied_].arrival.at : end_of_time;
}

std::optional<HeldSamples> SampledStream::copy_held(Instant arrived_by) {
  if (held_in_vain_ || held_.size() < std::max(copied_min, copied_ + 1) ||
      held_.front().arrival.at > arrived_by)
    return std::nullopt;
  const auto samples = std::span(held_).subspan(copied_);
  const auto data = std::span(held_data_).subspan(copied_ * identity.shape);
  copied_ = held_.size();
  return HeldSamples{identity,
                     id,
                     own_rate_,
                     own_rate_unit_,
                     {samples.begin(), samples.end()},
                     {data.begin(), data.end()},
                     destination};
}

std::size_t SampledStream::copied() const {
  std::size_t count = copied_;
  for (const HeldSamples& copy : inherited_) count += copy.samples.size();
  return count;
}

void SampledStream::leave_copied() {
  inherited_.clear();
  if (copied_ == held_.size()) forget_held();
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
      copy.samples[i].count < rate_ && (shown == 0 || shown == rate_)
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

// A unit that is not heard again never shows its rate. Its pace will do if it had a clock, and the
// times that follow are those at which its samples came.
void SampledStream::finish() {
  if (frames == 0 && !inherited_.empty()) {
    const HeldSamples& copy = inherited_.front();
    std::tie(rate_, own_rate_, own_rate_unit_) =
        std::tuple(rate_of(copy), copy.own_rate, copy.own_rate_unit);
    const auto fits = [this](const Held& each) { return each.count < rate_ && each.synch != 0; };
    const auto is_prompt = [this](const Held& each) {
      return std::chrono::abs(each.arrival.time() - time_of(each.count, each.arrival)) <
             prompt_within;
    };
    if (std::ranges::all_of(copy.samples, fits) && std::ranges::any_of(copy.samples, is_prompt))
      release_held();
  }
  drop_inherited();
  drop_held();
}

}  // namespace freezeframe::formats::iec61850
