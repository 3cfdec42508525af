// Random batches for one group, and the right answers about them, worked out the slow way.
#pragma once

#include <random>

#include "unit/history/rig.h"

namespace freezeframe::storage {

class Traffic {
 public:
  static constexpr Instant start{Duration{1'800'000'000'000'000'000}};
  static constexpr std::uint32_t sensors = 12;

  Traffic(std::uint64_t seed, DatasetKind kind);

  std::int64_t below(std::uint64_t bound) { return static_cast<std::int64_t>(random_() % bound); }

  // Adds about this many milliseconds of batches to each stream, unevenly.
  void grow(int milliseconds);

  // Adds batches to each live stream until it has reached the seal of the one that leads.
  void bring_abreast();
  void finish() { finished_ = true; }
  Instant frontier() const;
  Instant any_instant();
  Selection any_selection();
  ChannelPlan any_picks();

  // Appends what the rig lacks.
  void append_to(Rig& rig) const;
  // Delivers what it holds, and settles as far as that allows.
  void settle(Rig& rig) const;
  // Both, until it holds everything.
  void feed(Rig& rig) const;

  // Each compares one random query, at or below what is settled, with the truth. An answer of
  // `expired` is right only for instants beneath the horizon that no hold keeps.
  void check_picture(Rig& rig);
  void check_digest(Rig& rig);
  void check_range(Rig& rig);
  void check_summary(Rig& rig);
  void check_changes(Rig& rig);
  // These need the rig to hold everything.
  void check_late_log(Rig& rig);
  void check_tails(Rig& rig);
  void check_keys(Rig& rig);
  void check_all(Rig& rig, int rounds = 10);

  Records picture(Instant at, const Selection& selection) const;

  bool with_channel_plans = false;  // And with bad data, which they must leave out.
  bool with_repeats = false;        // A rejected record may be logged again, much later.
  Config config;
  std::vector<std::vector<Batch>> streams;  // Stream i + 1.
  int answered = 0;
  int expired = 0;
  // Its batches are as 0.6.0 wrote them. Their sizes decide where files are cut.
  bool in_tables = false;

 private:
  void add_batch(std::size_t stream);
  void add_record(std::uint32_t index, Instant seal, BatchContent& content);
  Instant settled_instant(Rig& rig);
  bool is_answer(Rig& rig, const Result<QueryAnswer>& answer, Instant from, Instant to);
  bool read_pages(Rig& rig, RangeQuery query, bool late, Records& all,
                  std::vector<Verdict>& reasons);
  void check_pages(Rig& rig, const RangeQuery& query, bool late);

  std::mt19937_64 random_;
  bool finished_ = false;
  bool steady_ = false;  // For a while: plain batches, most of which supersede the one before.
  Instant end_ = start;
  Records saved_;
  Records rejected_;
  std::vector<Verdict> reasons_;
  std::vector<SensorTail> tails_;
  std::vector<MovedSensor> moves_;
};

}  // namespace freezeframe::storage
