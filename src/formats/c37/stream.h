// Pairs each data frame of a stream with the configuration that describes it.
#pragma once

#include <deque>
#include <memory>

#include "formats/c37/config.h"

namespace freezeframe::formats::c37 {

using ConfigPtr = std::shared_ptr<const StreamConfig>;

// A CFG-3, and the CFG-2 that it stands in for, once one has come. Many devices do not count their
// changes, so only that CFG-2 shows that another is news.
struct Retelling {
  ConfigPtr third;
  ConfigPtr second;

  bool covers(const StreamConfig& config) const {
    return second ? *second == config : retells(*third, config);
  }
};

// Copies of frames that cannot be used yet.
class HeldFrames {
 public:
  explicit HeldFrames(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  // Gives the number of old frames that were dropped to make room.
  std::size_t add(const Frame& frame, Instant arrival);

  // Calls `each(frame, arrival)` for all of them, in order, and forgets them.
  void release(const auto& each) {
    for (bytes_ = 0; !held_.empty(); held_.pop_front())
      each(held_.front().frame, held_.front().arrival);
  }

  std::size_t size() const { return held_.size(); }

 private:
  struct Held {
    Frame frame;
    Bytes body;
    Instant arrival;
  };

  std::size_t bytes_max_;
  std::deque<Held> held_;
  std::size_t bytes_ = 0;
};

// A data frame does not describe itself, and one that is read by the wrong configuration gives
// wrong values without a sign. So whenever the configuration is in doubt, frames are held until
// the next one comes.
class StreamDecoder {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Only when it differs from the last.
    virtual void on_config(const ConfigPtr& config) = 0;

    // Its body has the size that the last configuration gives.
    virtual void on_data(const Frame& frame, Instant arrival) = 0;
  };

  // Past `held_bytes_max`, the oldest frames are dropped. `encoding` is that of CFG-2 names.
  StreamDecoder(Listener& listener, std::size_t held_bytes_max, std::string encoding = {})
      : listener_(listener), encoding_(std::move(encoding)), held_(held_bytes_max) {}

  // Fails for a frame that makes no sense, which is then ignored.
  Result<> take(const Frame& frame, Instant arrival);

  // A CFG-3 that is known to come.
  void expect(Retelling third) { expected_.push_back(std::move(third)); }

  // The latest CFG-3s that have come, oldest first.
  const std::vector<Retelling>& retellings() const { return retellings_; }

  // The configuration may have changed, as it may while a device is disconnected.
  void doubt() { in_doubt_ = true; }
  bool wants_config() const { return in_doubt_; }

  // Between frames, by the last configuration.
  Duration period() const { return config_ ? config_->period() : Duration(); }

  // No configuration will come. Gives the held frames that fit the last one, and counts them.
  std::size_t release_held();

  // Data frames that wait for a configuration.
  std::size_t held() const { return held_.size(); }

  // Data frames that were never matched with a configuration.
  std::uint64_t dropped() const { return dropped_; }

  // Data frames that were left out because their fraction is a second or more.
  std::uint64_t mistimed() const { return mistimed_; }

 private:
  Result<> take_fragment(ByteSpan body);
  Result<> take_config(FrameKind kind, ByteSpan body);
  ConfigPtr fullest_telling(ConfigPtr config);
  void take_data(const Frame& frame, Instant arrival);
  bool says_changing(const Frame& frame) const;
  void give(const Frame& frame, Instant arrival);

  Listener& listener_;
  std::string encoding_;

  ConfigPtr config_;
  ConfigPtr second_;  // The last CFG-2, unless a CFG-3 has come since.
  std::vector<Retelling> retellings_;
  bool retold_ = false;  // The last of those is in force.
  std::vector<Retelling> expected_;
  std::vector<std::size_t> stat_offsets_;  // Of each PMU, and then the size of them all.
  bool in_doubt_ = true;
  bool just_configured_ = false;  // No data frame has come since a new configuration did.
  bool changing_ = false;         // What the last data frame said.

  // UDP reorders, so a frame from before a change may come just after it.
  bool changed_ = false;  // No data frame has been given since the configuration changed.
  SensorTime changed_at_ = SensorTime::min();

  Bytes fragments_;
  std::uint16_t fragment_count_ = 0;
  HeldFrames held_;
  std::uint64_t dropped_ = 0;
  std::uint64_t mistimed_ = 0;
};

}  // namespace freezeframe::formats::c37
