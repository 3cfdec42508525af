// Pairs each data frame of a stream with the configuration that describes it.
#pragma once

#include <deque>
#include <memory>

#include "formats/c37/change_watch.h"

namespace freezeframe::formats::c37 {

// A CFG-3, and the CFG-2 that it stands in for, once one has come. Many devices do not count their
// changes, so only that CFG-2 shows that another is news.
struct Retelling {
  ConfigPtr third;
  ConfigPtr second;

  bool covers(const StreamConfig& config) const {
    return second ? *second == config : retells(*third, config);
  }
};

// Copies of frames that cannot be used yet, oldest first.
class HeldFrames {
 public:
  struct Held {
    Frame frame;
    Bytes body;
    Instant arrival;
    bool interrupted = false;  // The stream was, just before it.
  };

  explicit HeldFrames(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  // Gives the number of old frames that were dropped to make room.
  std::size_t add(const Frame& frame, Instant arrival, bool interrupted);

  const std::deque<Held>& all() const { return held_; }
  std::deque<Held> take() {
    bytes_ = 0;
    return std::exchange(held_, {});
  }

 private:
  std::size_t bytes_max_;
  std::deque<Held> held_;
  std::size_t bytes_ = 0;
};

// A data frame does not describe itself, and one that is read by the wrong configuration gives
// wrong values without a sign. So from each point at which the configuration may have changed,
// frames are held until one comes. If that is the last one again, it describes them all, unless
// they show two changes. Another describes only those since the last such point, and the rest are
// left out.
class StreamDecoder {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Only when it differs from the last.
    virtual void on_config(const ConfigPtr& config) = 0;

    // Its body has the size that the last configuration gives.
    virtual void on_data(const Frame& frame, Instant arrival) = 0;

    // The same, but for PMUs that it does not describe yet. The frame counts as dropped.
    virtual void on_some_data(const Frame& /*frame*/, Instant /*arrival*/,
                              const std::vector<bool>& /*left_out*/) {}

    // The last configuration has come, for the first time or again. A CFG-2 does not count for the
    // CFG-3 that stands in for it.
    virtual void on_confirmed(Instant /*arrival*/) {}

    // The configuration changed in an unbroken stream, and no frame showed where.
    virtual void on_unannounced_change() {}
  };

  struct Options {
    std::size_t held_bytes_max = SIZE_MAX;  // Past this, the oldest frames are dropped.
    std::string encoding;                   // Of CFG-2 names.
    Duration silence_max = announcement;    // A longer one may hide a change.
    // A CFG-3 may be about to follow the first CFG-2. Otherwise arrivals are the frames' seconds.
    bool live = false;
    // The device can be asked, so a configuration that came before any frame is wanted once more.
    bool checks = false;
  };

  StreamDecoder(Listener& listener, Options options)
      : listener_(listener),
        options_(std::move(options)),
        held_(options_.held_bytes_max),
        behind_(options_.held_bytes_max) {}

  // Fails for a frame that makes no sense, which is then ignored.
  Result<> take(const Frame& frame, Instant arrival);

  // A CFG-3 that is known to come.
  void expect(Retelling third) { expected_.push_back(std::move(third)); }

  // The latest CFG-3s that have come, oldest first.
  const std::vector<Retelling>& retellings() const { return retellings_; }

  // Before any frame: holds again what an earlier decoder of the stream was holding. `former` is
  // its `last_config`. If that comes again it describes them, in spite of any break.
  void resume(ConfigPtr former, const std::deque<HeldFrames::Held>& frames);

  // The last that is known, unless a CFG-2 that is not used yet tells of another.
  ConfigPtr last_config() const;
  const ConfigPtr& config() const { return config_; }

  // Good enough for the frames' times, but not for their values. It may be null.
  const StreamConfig* likely_config() const { return (deferred_ ? deferred_ : config_).get(); }

  // Reads by `config` the frames that another decoder was holding, whose last that was too.
  // Counts those that it leaves out.
  std::uint64_t read_earlier(const std::deque<HeldFrames::Held>& frames, Listener& listener) const;

  // The configuration may have changed, as it may while a device is disconnected.
  void interrupt();
  bool wants_config() const { return in_doubt_; }

  // Whether it is wanted only for that check; and the end of all checks, if the device ignores it.
  bool is_checking() const { return checking_; }
  void stop_checking();
  bool can_be_checked() const { return can_be_checked_; }

  // Whether the device is known to have scales that only a CFG-3 gives.
  bool needs_config3() const { return needs_config3_; }
  void need_config3();

  // Whether its CFG-3 leaves out a factor that only a CFG-2 can give.
  bool needs_config2() const { return needs_config2_; }

  // The CFG-2 that this CFG-3 is known to stand in for, or null.
  ConfigPtr second_of(const StreamConfig& third) const;

  // Whether a CFG-3 is being asked for with each CFG-2, which then settles nothing either.
  void await_config3(bool awaits) { awaits_config3_ = awaits; }

  // The CFG-2 that the configuration stands in for, if it is a CFG-3 and one has come.
  ConfigPtr retold() const { return retold_ ? retellings_.back().second : nullptr; }

  // A CFG-2 that is not used yet, since a CFG-3 may add to it. The caller ends the wait.
  const ConfigPtr& deferred() const { return deferred_; }
  void accept_deferred();
  bool has_frames_behind_deferred() const { return !behind_.all().empty(); }
  bool deferred_was_checked() const { return deferred_was_checked_; }

  // Between frames, by the last configuration.
  Duration period() const { return config_ ? config_->period() : Duration(); }

  // No more will come. Gives the frames that have their configuration.
  void finish();

  // After that: gives the held frames up to the first sign that the last configuration has ended,
  // and drops the rest. Counts those that it gave after a break.
  std::size_t assume_no_change();

  // Data frames that wait for a configuration.
  std::size_t held() const { return held_.all().size() + behind_.all().size(); }

  // Data frames are numbered as they come, and those that wait are the last. So this many do not.
  std::uint64_t released() const { return numbered_ - held(); }

  // Those that wait, from this number on; and when the first of them came, or `end_of_time`.
  std::deque<HeldFrames::Held> held_from(std::uint64_t number) const;
  Instant held_arrival(std::uint64_t number) const;

  // Data frames that were never matched with a configuration.
  std::uint64_t dropped() const { return dropped_; }

  // Data frames that were left out because their fraction is a second or more.
  std::uint64_t mistimed() const { return mistimed_; }

 private:
  Result<> take_fragment(ByteSpan body, Instant arrival);
  Result<> take_config(FrameKind kind, ByteSpan body, Instant arrival);
  void take_config(const ConfigPtr& config, Instant arrival);
  void take_incomplete(const ConfigPtr& third, Instant arrival);
  Result<> check_answer(const StreamConfig& third) const;
  bool waits_for_config3() const { return needs_config3_ || awaits_config3_; }
  bool defer(const ConfigPtr& second, Instant arrival);
  void forget_deferred();
  ConfigPtr fullest_telling(ConfigPtr config);
  void apply(const ConfigPtr& config, Instant arrival);
  void note_told(Instant arrival);
  void confirm();
  void change_to(const ConfigPtr& config, Instant arrival);
  void take_data(const Frame& frame, Instant arrival);
  const HeldFrames::Held& held_at(std::size_t place) const;
  void release_held();
  void drop_held();
  void give(const Frame& frame, Instant arrival);

  Listener& listener_;
  Options options_;

  ConfigPtr config_;
  ConfigPtr former_;  // An earlier decoder's, until there is that.
  ConfigPtr second_;  // The last CFG-2, unless a CFG-3 has come since.
  std::vector<Retelling> retellings_;
  bool retold_ = false;  // The last of those is in force.
  std::vector<Retelling> expected_;
  bool needs_config3_ = false;
  bool awaits_config3_ = false;

  ConfigPtr present_second_;  // The last CFG-2, unless a change may have followed it.
  ConfigPtr incomplete_;      // A CFG-3 that waits for the factors of one.
  Instant incomplete_arrival_;
  bool needs_config2_ = false;

  Instant told_at_;  // When `config_` last came, other than as a CFG-2 that it retells.

  ChangeWatch watch_;   // It has seen all but the frames that are in doubt.
  ChangeWatch before_;  // That, before the last frame. A member, so that its memory is used again.
  bool in_doubt_ = true;
  bool checking_ = false;
  bool can_be_checked_ = true;
  int checks_in_a_row_ = 0;   // With no frame between them that needed none.
  bool interrupted_ = false;  // Since the last data frame.

  // Unless they are in doubt, the next frame will show whether `config_` came after their change.
  HeldFrames held_;

  ConfigPtr deferred_;
  Instant deferred_arrival_;
  bool deferred_after_interruption_ = false;
  bool deferred_was_checked_ = false;  // It has come again since its first frame.
  HeldFrames behind_;                  // Those that came after it.

  // UDP reorders, so a frame from before a change may come just after it.
  bool changed_ = false;  // No data frame has been given since the configuration changed.
  SensorTime changed_at_ = SensorTime::min();

  std::optional<SensorTime> described_from_;  // The first frame given under `config_`.
  bool has_changed_ = false;                  // There was a change before that.

  Bytes fragments_;
  std::uint16_t fragment_count_ = 0;
  std::uint64_t numbered_ = 0;
  std::uint64_t dropped_ = 0;
  std::uint64_t mistimed_ = 0;
};

}  // namespace freezeframe::formats::c37
