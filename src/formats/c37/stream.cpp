#include "formats/c37/stream.h"

#include <algorithm>

#include "base/fail.h"
#include "formats/c37/data.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::uint16_t last_fragment = 0xFFFF;
constexpr std::size_t fragments_bytes_max = 4 << 20;
constexpr std::size_t retellings_max = 64;
constexpr std::chrono::seconds reordering_max{2};

}  // namespace

std::size_t HeldFrames::add(const Frame& frame, Instant arrival) {
  Held& added =
      held_.emplace_back(Held{frame, Bytes(frame.body.begin(), frame.body.end()), arrival});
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
  if (frame.kind == FrameKind::config2) return take_config(frame.kind, frame.body);
  if (frame.kind == FrameKind::config3) return take_fragment(frame.body);
  if (frame.kind == FrameKind::data) take_data(frame, arrival);
  return {};
}

Result<> StreamDecoder::take_fragment(ByteSpan body) {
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
  return fragment_count_ == 0 ? take_config(FrameKind::config3, fragments_) : Result<>();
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

Result<> StreamDecoder::take_config(FrameKind kind, ByteSpan body) {
  in_doubt_ = true;
  const ConfigPtr told = fullest_telling(
      std::make_shared<const StreamConfig>(TRY(parse_config(kind, body, encoding_))));
  const StreamConfig& config = *told;
  if (!config_ || config != *config_) {
    changed_ = config_ != nullptr && (changed_ || !retells(*config_, config));
    stat_offsets_ = {0};
    for (const Pmu& pmu : config.pmus)
      stat_offsets_.push_back(stat_offsets_.back() + pmu.data_size());
    config_ = told;
    just_configured_ = true;
    listener_.on_config(config_);
  }
  release_held();
  in_doubt_ = false;
  return {};
}

bool StreamDecoder::says_changing(const Frame& frame) const {
  return std::any_of(stat_offsets_.begin(), stat_offsets_.end() - 1, [&](std::size_t offset) {
    return (load_big<std::uint16_t>(&frame.body[offset]) & stat::config_changing) != 0;
  });
}

void StreamDecoder::take_data(const Frame& frame, Instant arrival) {
  if (!config_ || frame.body.size() != stat_offsets_.back()) {
    in_doubt_ = true;
  } else if (const bool changing = says_changing(frame); changing != changing_) {
    // Since 2011 the bit falls at the change. Before, it rose then.
    changing_ = changing;
    if (!just_configured_ && (!changing || frame.version == 1)) in_doubt_ = true;
  }
  just_configured_ = false;
  if (in_doubt_) {
    dropped_ += held_.add(frame, arrival);
  } else {
    give(frame, arrival);
  }
}

void StreamDecoder::give(const Frame& frame, Instant arrival) {
  if (frame.fraction >= config_->time_base) return void(++mistimed_);
  if (changed_ || changed_at_ != SensorTime::min()) {
    const SensorTime time = time_of(frame, config_->time_base).time;
    if (std::exchange(changed_, false)) changed_at_ = time;
    if (time < changed_at_ && time > changed_at_ - reordering_max) return void(++dropped_);
    if (std::chrono::abs(time - changed_at_) > reordering_max) changed_at_ = SensorTime::min();
  }
  listener_.on_data(frame, arrival);
}

std::size_t StreamDecoder::release_held() {
  std::size_t released = 0;
  held_.release([&](const Frame& frame, Instant arrival) {
    if (config_ && frame.body.size() == stat_offsets_.back()) {
      changing_ = says_changing(frame);
      just_configured_ = false;
      give(frame, arrival);
      ++released;
    } else {
      ++dropped_;
    }
  });
  return released;
}

}  // namespace freezeframe::formats::c37
