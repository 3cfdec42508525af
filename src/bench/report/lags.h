// How long reads took.
#pragma once

#include <map>
#include <mutex>

#include "bench/check/downtime.h"
#include "bench/report/histogram.h"
#include "bench/report/recovery.h"

namespace freezeframe::bench {

struct LagFigures {
  // The live reads of one of `column_count` equal parts of the run.
  struct Column {
    std::uint64_t reads = 0;
    Duration total{};
    Duration worst{};
  };
  static constexpr std::size_t column_count = 400;

  std::uint64_t answered = 0;
  std::map<ErrorCode, std::uint64_t> refused;
  std::string refusal;  // The words of the first.
  std::uint64_t refused_with_nothing_out = 0;
  std::vector<std::string> such_refusals;  // The first of each spell.
  Histogram answer;
  Histogram stable;
  Histogram history;
  Histogram past_picture;  // Those of `history` that are pictures.
  Duration longest_stall{};
  Duration at_faults{};
  Duration recovery{};  // The longest, after any fault.
  std::vector<Column> timeline{column_count};
};

// When a live read's instant passed, its last group answered, and the reader held all of it.
struct LiveAnswer {
  Elapsed at{};
  Elapsed stable{};
  Elapsed whole{};
};

// Thread-safe. It is told only of reads that were due after the warm-up.
class Lags {
 public:
  Lags(const Scenario& scenario, std::uint32_t gateways);

  void on_live_answer(const LiveAnswer& answer);
  void on_history_answer(ReadKind kind, Duration took);
  void on_refusal(bool live, Elapsed due, Elapsed now, const Error& error);

  // Some of the live answers since the last call.
  std::vector<LiveAnswer> take_samples();

  LagFigures finish(Elapsed now);

 private:
  void note_live(Elapsed at, Duration lag);

  const Scenario& scenario_;
  const Downtime downtime_;
  std::vector<Elapsed> edges_;  // When events start and end, in order.
  std::mutex mutex_;
  LagFigures figures_;
  Recovery recovery_;
  std::vector<LiveAnswer> samples_;
  std::optional<Elapsed> stalled_since_;  // The first refused instant that no answer has passed.
  Elapsed latest_answered_{};
  Elapsed spell_ends_{};
};

}  // namespace freezeframe::bench
