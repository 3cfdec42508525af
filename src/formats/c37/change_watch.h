// Finds the points among a stream's data frames at which its configuration may have changed.
//
// Each PMU has its own STAT bit 10. Since 2011 it is up for a minute and falls at the change.
// Before, it rose at the change. Devices of either standard send frames of version 1.
#pragma once

#include <memory>

#include "formats/c37/config.h"

namespace freezeframe::formats::c37 {

using ConfigPtr = std::shared_ptr<const StreamConfig>;

constexpr Duration announcement = std::chrono::minutes(1);
constexpr Duration reordering_max = std::chrono::seconds(2);

class ChangeWatch {
 public:
  // What lies between a frame and the one before.
  enum class Sign {
    none,
    lapse,     // A silence, or a frame of another size, which may hide a change.
    change,    // A PMU says that it may have changed.
    outdated,  // The frame is from before the change that the configuration tells of.
  };

  ChangeWatch() = default;

  // Without `live`, a frame's own second stands for its arrival. A frame may follow its
  // configuration by `start_delay` more than it may another frame.
  ChangeWatch(ConfigPtr config, Duration silence_max, bool live, Duration start_delay);

  // Goes on from the last frame that `former` saw, if frames have the same layout.
  void succeed(const ChangeWatch& former);

  bool fits(const Frame& frame) const { return config_ && frame.body.size() == size_; }
  Sign follow(const Frame& frame, Instant arrival);

  // The frames before now say nothing of those to come.
  void interrupt();

  // The configuration has just come. False if the frames so far are still announcing its change.
  // Then it describes none of their PMUs.
  bool note_configuration(Instant arrival);

  // For each PMU, whether the frame is from before the change that the configuration tells of; or
  // empty if none is. Call it for each frame that is to be read, in order.
  std::vector<bool> outdated_in(const Frame& frame);

  // Whether the last frame, the first since the configuration came, marked a change of a PMU that
  // is described anew, or ended a silence. Then the frames before may have had another.
  bool broke_with_earlier() const { return broke_with_earlier_; }

  // Whether it was that first frame, and some PMU is now read otherwise with no sign of when.
  bool found_unannounced() const { return found_unannounced_; }

  // Whether it was that first frame, and none came just before it. Then no bit can have been seen
  // to fall since the configuration.
  bool began_afresh() const { return began_afresh_; }

  // Whether it comes too long after the last frame, or before it.
  bool lapses(const Frame& frame, Instant arrival) const;

  bool has_lapsed_by(Instant arrival) const;

  bool has_seen_a_bit() const { return has_seen_a_bit_; }

 private:
  struct Watched {
    std::size_t offset = 0;
    bool up = false;
    bool seen_down = false;
    bool is_news = true;    // It is described anew, and no frame has come since.
    bool replaces = false;  // Likewise, in place of another description.
    bool differs = false;   // In more than its count of changes.
    bool marked = false;    // The frames have shown where that change may be.
    bool leaving = false;   // They are still announcing it.
    bool is_early = false;  // So were the last that were read.
  };

  Sign follow(Watched& pmu, const Frame& frame);
  bool is_still_announcing(const Watched& pmu, const Frame& frame) const;
  bool all_differ() const;

  ConfigPtr config_;
  Duration silence_max_{};
  Duration start_max_{};
  bool live_ = false;
  std::vector<Watched> pmus_;
  std::size_t size_ = 0;

  std::optional<Frame> last_;  // Less its body.
  Instant last_arrival_;
  bool configured_ = false;                       // The frames now come after the configuration.
  std::uint32_t configured_at_ = 0;               // The second of the last frame before it.
  std::optional<Instant> configuration_arrival_;  // Until the next frame.
  bool broke_with_earlier_ = false;
  bool found_unannounced_ = false;
  bool began_afresh_ = false;
  bool has_seen_a_bit_ = false;
  bool has_early_ = false;
};

}  // namespace freezeframe::formats::c37
