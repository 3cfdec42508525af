// Finds the second of each live sample that has no refrTm. It is no earlier than the one that goes
// on from the sample before, and no later than the one that is nearest to its arrival. If those
// differ, either its path has held it up or whole seconds were lost. So it waits until the stream
// has caught up, or comes steadily after a break in its count.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "formats/iec61850/stray_samples.h"
#include "formats/iec61850/stream.h"

namespace freezeframe::formats::iec61850 {

class Stall {
 public:
  // What was known as a sample began to wait. It is stored, so new fields go at the end.
  struct Bounds {
    SensorTime earliest;
    Duration usual_delay{};
  };

  struct Heard {
    SensorTime nearest;  // To its arrival.
    Arrival arrival;
    bool is_locked = false;        // To a global clock.
    std::optional<Bounds> bounds;  // If it waited at an earlier listener.
  };

  struct Placed {
    SensorTime time;
    bool is_known = true;  // Otherwise it is the earliest that is likely.
  };

  // Takes the stream's next sample.
  void take(const Heard& sample, Duration period);

  // Of that sample, if it waits.
  std::optional<Bounds> bounds() const;

  // Empty unless the stream has a usual delay, by a global clock, and the listener's has not moved.
  std::optional<StraySamples::Front> front(Duration lead) const;

  // Places those that wait.
  void give_up();

  // The next sample is taken for the stream's first.
  void restart();

  // Each sample ends here, in their order. The caller empties it.
  std::vector<Placed> placed;

  // Set when a stream that seemed live has caught up by a second, so that its samples from this
  // time on were behind a queue. The caller resets it.
  std::optional<SensorTime> misplaced_from;

 private:
  // Places in `waiting_` before which whole seconds are likely to have been lost, if any were.
  struct Breaks {
    std::size_t first = 0;
    std::size_t last = 0;
  };

  struct Window {
    SensorTime from;
    Duration least_lag = Duration::max();
    bool has_losses = false;
  };

  // While the seconds are not known.
  struct Doubt {
    SensorTime since;  // Or since the last silence.
    bool follows_silence = false;
    bool has_lost_samples = false;  // Its count has had a break, and not only a silence.
    bool is_first_try = true;
    SensorTime steady_since;  // Its lag has stayed near `steady_lag`.
    Duration steady_lag{};
    std::optional<Breaks> breaks;
    std::optional<Window> earlier;
    Window window;
  };

  struct Waiting {
    SensorTime continued;  // As if no second was lost.
    SensorTime nearest;
    Duration lag{};  // From `continued` to its arrival.
  };

  void wait(const Heard& sample, SensorTime continued, Duration period);
  bool is_prompt(Duration lag, const Heard& sample, Duration slower_by = {}) const;
  bool is_live(Duration lag, bool is_whole, const Heard& sample) const;
  void place_as_live(const Heard& sample);
  void place_waiting(std::size_t known_until, std::size_t known_from, Duration lost);
  void place(SensorTime time, bool is_known);
  void note_delay(Duration delay, const Heard& sample);

  std::optional<Heard> last_;
  SensorTime continued_;  // Of that sample,
  SensorTime highest_;    // and the latest of any, since a redundant network repeats some.
  std::optional<SensorTime> last_placed_;
  SensorTime live_from_;  // The stream has been taken for live, by its arrivals alone, since then.
  std::optional<Duration> usual_delay_;
  SensorTime usual_at_;      // When that was last seen,
  bool was_locked_ = false;  // and what the unit's clock then was.
  std::optional<Doubt> doubt_;
  std::vector<Waiting> waiting_;
};

}  // namespace freezeframe::formats::iec61850
