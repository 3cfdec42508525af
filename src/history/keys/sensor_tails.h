// What a sensor's next writer must know. It follows delivery, and so runs ahead of the frontier.
#pragma once

#include "history/keys/forgotten.h"
#include "log/batch_reader.h"
#include "wire/counts.h"

namespace freezeframe::storage {

// Stored as it is. Adding a batch twice, or streams in any order, gives the same result.
struct SensorTails {
  struct Keys {
    SensorId sensor{};
    std::uint32_t last_session = 0;
    std::uint64_t last_seq = 0;
    // The latest saved record, if its stamp is not minus infinity.
    Instant stamp = beginning_of_time;
    std::uint32_t logical = 0;
    std::uint32_t session = 0;
    std::uint64_t seq = 0;
    SensorTime time;
    std::uint32_t flags = 0;
    // Where an earlier release has left them, these two are not known.
    Instant count_began = beginning_of_time;       // The first stamp of that record's count.
    std::uint64_t last_of_session_0 = UINT64_MAX;  // Once `last_session` is above it.

    Count count() const { return {{sensor, session, seq}, {stamp, logical}, count_began}; }
  };

  // What `Keys` does not show of a sensor that has had several counts, or one out of order.
  struct Others {
    SensorId sensor{};
    Counts counts;
    Forgotten forgotten;

    void add(const Count& count, Instant horizon);
  };

  struct Notes {
    SensorId sensor{};
    std::optional<SensorNote::Move> move;
    std::optional<Bytes> clock;
    Instant clock_seal = beginning_of_time;  // Of the batch that it came in.
  };

  struct Progress {
    StreamId stream{};
    std::uint64_t count = 0;
  };

  std::vector<Keys> keys;    // By sensor.
  std::vector<Notes> notes;  // By sensor.
  std::vector<Progress> progress;
  std::vector<Others> others;  // By sensor.

  // How many of the stream's batches are included.
  std::uint64_t count(StreamId stream) const;

  // Each stream's batches must come in order. `horizon` only helps to keep `Forgotten` exact.
  Result<> add(const std::vector<BatchRef>& batches, BatchReader& reader,
               Instant horizon = beginning_of_time);

  // For a restore, which leaves out the saved records past `at`: those of `left_out`. Their sensors
  // go back to `picture`, which is the base's, so the batches above the base must be added again.
  void cut_back(Instant at, std::vector<Key> left_out, const Records& picture);

  std::optional<SensorTail> tail(SensorId sensor) const;

  // All of them, with the latest record's.
  Others all_of(SensorId sensor) const;
  Counts counts(SensorId sensor) const { return all_of(sensor).counts; }
};

}  // namespace freezeframe::storage
