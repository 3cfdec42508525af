// Finds the values that a device's change of configuration may have made wrong.
//
// A data frame does not say which configuration it was sent under, so a PMU's scales are vouched
// for only between two equal configurations. If the next differs, the frames since the last are in
// doubt, unless they show where the change was: by the PMU's STAT bit 10, or by its size. A silence
// or a new connection does not show that, since the change may have come before it. Nor does
// its size, if a channel that it keeps has another scale. And a bit or a size accounts for only one
// change, so neither counts if the PMU has counted more.
#pragma once

#include "client/doubt_tag.h"
#include "formats/c37/change_watch.h"

namespace freezeframe::devices {

namespace c37 = formats::c37;

class ScaleWatch {
 public:
  // If `is_shared`, another gateway may have read frames that this one has not.
  explicit ScaleWatch(bool is_shared = false) : is_shared_(is_shared) {}

  // Before anything else: an earlier run read frames in this span by `config`, and ended before
  // another configuration came.
  void resume(c37::ConfigPtr config, DoubtedSpan unconfirmed);

  // The device had this configuration at that instant, or later.
  void confirm(const c37::ConfigPtr& config, Instant at);

  // Call it for each frame that is read, which came `delay` after its own time.
  void follow(const c37::ConfigPtr& config, const c37::Frame& frame, Instant arrival,
              Duration delay);

  // That of the last frame. It may be null.
  const c37::ConfigPtr& config() const { return config_; }

  // The span of the frames that were read by it since it last came, if there are any.
  std::optional<DoubtedSpan> unconfirmed() const;

  Instant confirmed_at() const { return confirmed_at_; }

  // How often a configuration has vouched for the frames before it, or has put them in doubt.
  std::uint64_t judgements() const { return judgements_; }

  // No configuration will follow. Gives the places of the PMUs whose last values are unconfirmed.
  std::vector<std::size_t> left_unconfirmed() const;

  // Gives the places in `config` of the PMUs whose unconfirmed values may be wrong. `frame` is the
  // first that is read by `next`, and has yet to be followed. It is null if none has come.
  std::vector<std::size_t> misread_before(const c37::StreamConfig& next,
                                          const c37::Frame* frame) const;

  // The frames so far have been judged by another configuration, which no frame has followed.
  void note_judged();

  // Whether a PMU is announcing a change in the last frame.
  bool is_announcing() const { return is_announcing_; }

 private:
  struct Bit {
    std::size_t offset = 0;  // Of the PMU in a frame.
    std::optional<Instant> up_since;
    bool seen_down = false;
  };

  void start(c37::ConfigPtr config);
  bool announces(const Bit& bit) const;

  bool is_shared_;
  c37::ConfigPtr config_;
  std::vector<Bit> bits_;  // By PMU.
  std::uint8_t version_ = 0;
  bool is_announcing_ = false;

  std::uint64_t judgements_ = 0;
  Instant confirmed_at_ = end_of_time;
  Instant next_confirmed_at_ = end_of_time;  // Of a configuration that no frame has followed yet.
  Instant last_arrival_ = beginning_of_time;
  Duration last_delay_{};
  Duration greatest_delay_{};  // Since `config_` last came,
  Duration earlier_delay_{};   // and since the time before that.
};

}  // namespace freezeframe::devices
