// Two redundant networks may share one interface, and one of them may be slow. Its copies then come
// among the other's samples, out of their order, and their arrivals do not give their seconds. Such
// a stray is known by its values if the other network has brought it, or else by the strays before.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "freezeframe/time.h"

namespace freezeframe::formats::iec61850 {

// For the samples of one stream that has a global clock.
class StraySamples {
 public:
  // The stream's latest sample that was in order.
  struct Front {
    SensorTime time;
    SensorTime came;
    Duration usual_delay{};
    bool is_prompt = true;  // Otherwise its order shows nothing.
  };

  struct Heard {
    std::uint32_t count = 0;
    SensorTime nearest;  // To its arrival.
    SensorTime came;
    ByteSpan data;
  };

  struct Finding {
    enum class Kind : std::uint8_t {
      in_order,  // It is no stray.
      repeat,    // The sample has been recorded.
      placed,    // It follows on from a repeat, and so its second is known.
      unknown,   // `time` is the latest that is not ahead of the stream.
      rival,     // The same, and other values have that time. So those may be misplaced instead.
    };
    Kind kind = Kind::in_order;
    SensorTime time;
  };

  // What stands for a sample's time and values.
  static std::uint64_t hash_of(SensorTime time, ByteSpan data);

  // Forgets all samples.
  void restart(std::uint32_t rate);

  // A sample has been recorded.
  void note(std::uint32_t count, SensorTime time, std::uint64_t hash);

  Finding judge(const Heard& sample, const Front& front);

  // Whether the sample that was last judged may have come by a path that is just whole seconds
  // slower. Order and delay cannot tell the samples of such a path from the prompt one's.
  bool has_lookalike() const { return lookalike_.has_value(); }

 private:
  // A run of strays whose delay a repeat has shown.
  struct Path {
    SensorTime time;  // Of its last sample.
    Duration delay{};
  };

  struct Lookalike {
    SensorTime repeated_at;  // When a repeat last came.
    std::uint32_t run = 0;   // Of repeats, with no new sample between.
    bool is_alone = false;   // The prompt path has been down, and may still be.
  };

  struct Matches {
    int count = 0;
    SensorTime latest;
  };

  Matches find(const Heard& sample, SensorTime latest) const;
  void follow_lookalike(const Heard& sample, SensorTime time);
  std::size_t place_of(std::uint32_t count, SensorTime time) const;
  std::optional<SensorTime> time_on_path(const Heard& sample) const;

  std::uint32_t rate_ = 0;
  std::vector<std::uint32_t> recorded_;  // By second and count: part of each hash, and its second.
  std::optional<Path> path_;
  std::optional<Lookalike> lookalike_;
};

}  // namespace freezeframe::formats::iec61850
